# An update from Parquet with an undeclared geometry in metres overwrites positions

**Found by** the tests of the fixes.

**How it showed.** A record got the latitude 6100000, with exit 0.

**Cause.** The fix for pandas took an undeclared column `geometry` for WGS 84 in any update.

**Fix.** It does so only in a file that has an export's root. In any other it is a column like the rest, as it was before.

**Test.** `TestUpdateFromParquetWithAGeometryOfItsOwn`
