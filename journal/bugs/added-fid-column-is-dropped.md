# An added column `FID` was dropped

**Found by** the tests of [the three-way comparison](../sheets-three-ways.md).

**How it showed.** Its cells, such as `COD-0417`, were neither written nor listed.

**Cause.** A program's row numbers were known by their heading alone.

**Fix.** Every row must have digits there. The column is then listed, and `--edited` writes it.

**Test.** `TestColumnsThatAreAddedToAnExport`, in `internal/front/dwc`.
