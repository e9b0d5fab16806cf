# A sheet that had moved a record was refused when it came again

**Found by** the tests of [the three-way comparison](../sheets-three-ways.md).

**How it showed.** Its `parentEventID` was said to be changed back.

**Cause.** The events above, which a commit adds to a move, counted as the sheet's own cells.

**Fix.** They are not in doubt while the row still moves its record.

**Test.** `TestUpdateAgain/moved_to_another_event`, in `internal/front/dwc`.
