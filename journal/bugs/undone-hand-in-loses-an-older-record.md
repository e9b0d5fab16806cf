# Undoing a hand-in left an older record deleted

**Found by** the testing of edits and merging.

**How it showed.** A boat deleted a record and imported its id. After `revert --author`, or the revert of its rescue, the record was gone,
and nothing was listed.

**Cause.** The two commits were undone as one target, which looked like a row that had replaced nothing.

**Fix.** Each command is now [undone in its turn](../reverts-in-turn.md), by the code of a single revert.

**Test.** `TestHandIn_IsUndoneAndRedoneWhole/import_over_a_delete`, and `TestRunAll_IsEachRevertInTurn`.
