# A reverted rescue's file left out records whose haul had moved

**Found by** the tests of the fixes.

**How it showed.** Committed again, it exited 0, and neither listed nor counted them.

**Cause.** [A fix](undone-rescue-is-skipped.md) had a file undo the revert of its earlier rescue. That revert left the records deleted to keep their haul whole, and its list was dropped.

**Fix.** The file is refused, and names the revert to undo. Undoing that lists whatever it leaves, and [always brings back a deleted record](delete-stays-for-a-namesake-event.md).

**Test.** `TestRescue_AfterItsRevert`.
