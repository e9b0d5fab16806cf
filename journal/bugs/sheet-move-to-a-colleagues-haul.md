# A sheet moves a record to another member's haul, and leaves it in its old cruise

**Found by** the tests of the fixes.

**How it showed.** The records named no data set. `patch` refused the same move, and the sheet said nothing.

**Cause.** A sheet took every doubt about the events above as leave to keep its untouched cells.

**Fix.** If another member's records put that event elsewhere, the sheet is refused. It may be that haul or a namesake, and the error says how to mean either.

**Test.** `TestAMove_ByAnExportToAnotherMembersHaulIsInDoubt`
