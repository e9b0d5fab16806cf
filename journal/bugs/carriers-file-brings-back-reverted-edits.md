# A carrier's file brought back a revoked boat's reverted edits

**Found by** the tests of the fixes.

**How it showed.** The rescue of a revoked boat was reverted. The file of another boat, which only carried those commits, redid them without a word.

**Cause.** [A fix](undone-rescue-is-skipped.md) had a file undo the revert of its earlier rescue. It took every commit of any file to be wanted again.

**Fix.** That fix is undone: a file undoes no revert.

**Test.** `TestRescue_OfNewCommitsUndoesNoRevert`.
