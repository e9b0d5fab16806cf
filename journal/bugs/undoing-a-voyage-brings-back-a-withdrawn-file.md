# Undoing a voyage brought back a file that had been undone

**Found by** the testing of edits and merging.

**How it showed.** After an import, its revert, a second import and a patch, `revert --author` left the first file's rows alive.

**Cause.** Later parts of the revert were decided on a state with a stand-in for its own writer. Their scopes named the stand-in, and the
guard against that never matched.

**Fix.** Each command is now [undone in its turn](../reverts-in-turn.md), by the code of a single revert. The writer is drawn first, so
there is no stand-in.

**Test.** `TestHandIn_IsUndoneAndRedoneWhole/patch_of_a_second_file`, and `TestRunAll_IsEachRevertInTurn`.
