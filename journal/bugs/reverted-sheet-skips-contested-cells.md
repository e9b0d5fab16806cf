# A reverted sheet left out its contested cells

**Found by** the tests of [the three-way comparison](../sheets-three-ways.md).

**How it showed.** After a revert, the same sheet neither wrote a cell nor put it in conflict.

**Cause.** Any edit since the export was taken for an answer to the earlier import.

**Fix.** It must come after that import, or the import's value must still stand.

**Test.** `TestUpdateAgain/after_the_revert_of_its_conflict`, in `internal/front/dwc`.
