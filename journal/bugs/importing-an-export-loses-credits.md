# Importing an export lost its licences

**How it showed.** Records that were exported as CSV, GeoJSON, Parquet or NDJSON, and imported elsewhere, had no credit. Their next export named no licence.

**Cause.** Only an archive's credit was read.

**Fix.** An import reads the credits where each format of export has them, and joins them into one. `--title`, `--licence` and `--citation` still replace their parts.

**Test.** `reimport.txtar` in `cmd/tidewater`.

**Cost.** Every record gets the credits of all the file's data sets, and a very long list is cut, with `…`, as any credit is. The start of a CSV or JSON file, and a Parquet file's footer, are read twice.
NDJSON on stdin, or uploaded, has no file beside it, and so no credit.

## Attempts to break it
An export as NDJSON that had no credits left those of an earlier export beside the file, and an import then gave its records another data set's licence. `export` now removes that file (`reimport.txtar`).

The real samples kept their credits in every format, and through gzip, and a second import changed nothing. A title with ` | ` or `. Licence: ` in it is cut at the wrong place in CSV and NDJSON, but none of its words is lost.
