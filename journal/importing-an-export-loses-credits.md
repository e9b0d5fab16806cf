# Importing an export lost its licences

**How it showed.** Records that were exported as CSV, GeoJSON, Parquet or NDJSON, and imported elsewhere, had no credit. Their next export named no licence.

**Cause.** Only an archive's credit was read.

**Fix.** An import reads the credits where each format of export has them, and joins them into one. `--title`, `--licence` and `--citation` still replace their parts.

**Test.** `reimport.txtar` in `cmd/tidewater`.

**Cost.** Every record gets the credits of all the file's data sets, and a very long list is cut, with `…`, as any credit is. The start of a CSV or JSON file, and a Parquet file's footer, are read twice.
NDJSON on stdin, or uploaded, has no file beside it, and so no credit.
