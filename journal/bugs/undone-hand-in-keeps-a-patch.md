# Undoing a hand-in left a patch in place

**Found by** the testing of edits and merging.

**How it showed.** A boat patched a record and imported it. After `revert --author` the patched field was still there, and was not listed.

**Cause.** The two commits were undone as one row. The patch was marked as undone, but it names a row that stands, and so still counted.

**Fix.** Each command is now [undone in its turn](../reverts-in-turn.md), by the code of a single revert.

**Test.** `TestHandIn_IsUndoneAndRedoneWhole/import_over_a_patch`, and `TestRunAll_IsEachRevertInTurn`.
