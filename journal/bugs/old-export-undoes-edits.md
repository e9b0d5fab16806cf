# Older GeoJSON, GeoParquet and archives undid later edits

**Found by** the tests of `d98252e2`, in the part "files".

**How it showed.** A count was corrected to 40 after the export. The untouched file set it back to 4.

**Cause.** Only a column `_root` was read for the root.

**Fix.** Each format's root reaches the comparison. GeoJSON and GeoParquet also have it in every row, as many programs drop a file's members and metadata. See [the design](../sheets-three-ways.md).

**Tests.** `TestUpdateFindsTheRoot`, in `internal/front/dwc`.
