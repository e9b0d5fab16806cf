# A mended coordinate was passed over

**Found by** the tests of [the three-way comparison](../sheets-three-ways.md).

**How it showed.** A longitude that was corrected from 0.005 to 5 was listed, and not written.

**Cause.** Any coordinate that had lost its point was taken for a program's work.

**Fix.** That holds only if it is now out of range.

**Test.** `TestUpdateColumn/a_coordinate_mended`, in `internal/front/dwc`.
