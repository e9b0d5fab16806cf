# A GeoParquet export with long values could not be imported

**Found by** the test of the operator's tools.

**How it showed.** Forty records, each with a text of 1 MB in a field of its own, gave a footer of 80 MB, which an import refuses.

**Cause.** The library writes each column's least and greatest value into the footer, whole.

**Fix.** Bounds of over 256 bytes are taken out of the footer before it is written. The library's `SkipPageBounds` would have written
empty bounds into the column index, and a reader that goes by that would skip pages with matches.

**Cost.** The footer is held and decoded once.

**Test.** `TestGeoParquet_HasNoLongValueInItsFooter`.
