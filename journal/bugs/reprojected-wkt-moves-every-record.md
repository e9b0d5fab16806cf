# A column of WKT that GDAL has reprojected moves every record

**Found by** the tests of the fixes.

**How it showed.** It was a lead, and a test then showed it.

**Cause.** A table names no datum, so each point that differed was taken for a move.

**Fix.** If a table's points have all moved, and are several, they are in doubt.

**Test.** `TestMovedPoint/saved_on_another_datum`.
