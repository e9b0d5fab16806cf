# A kill left a part of a file whose earlier rescues had been reverted

**Found by** the tests of the fixes.

**How it showed.** It left 60,000 of 90,000 records. The revert of the retry's root undid only the other 30,000.

**Cause.** [A fix](undone-rescue-is-skipped.md) had a file undo the revert of its earlier rescue. Each such undoing was a transaction of its own.

**Fix.** That fix is undone, and a file is saved in one transaction again. The test checks that it writes only its new commits, and kills nothing.

**Test.** `TestRescue_OfNewCommitsUndoesNoRevert`.
