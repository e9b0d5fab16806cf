# The redo of a hand-in left a deleted record alive

**Found by** the testing of edits and merging.

**How it showed.** A boat imported over a record and deleted it. `revert --author` and its redo left the record alive, in conflict.

**Cause.** The redo took all parts of the revert for one target, and spared a live mark that one of them had written.

**Fix.** Each command is now [undone in its turn](../reverts-in-turn.md), by the code of a single revert. An earlier build's revert in
several steps is redone a part at a time.

**Test.** `TestHandIn_IsUndoneAndRedoneWhole/delete_of_an_import`, and `TestRunAll_IsEachRevertInTurn`.
`TestRevert_OfAnEarlierBuildsRevertInSteps`.
