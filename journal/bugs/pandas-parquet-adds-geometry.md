# A GeoParquet export that pandas has saved gives every record a field `geometry`

**Found by** the tests of the clients.

**How it showed.** `read_parquet`, `to_parquet` and `import --update` wrote each point's WKB as base64, with exit 0.

**Cause.** pandas drops the file's `geo` metadata, so the column was read as any other bytes.

**Fix.** In an export or an update with no declared geometry, a column of plain bytes with the export's name for it is the geometry.

**Test.** `TestUpdateFromParquetThatHasLostItsMetadata`
