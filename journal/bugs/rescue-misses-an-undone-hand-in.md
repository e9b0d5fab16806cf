# A rescue did not name the revert of a hand-in

**Found by** the testing of edits and merging.

**How it showed.** A file whose copies `revert --author` had undone was committed again. It counted as skipped, with no `undone_by`.

**Cause.** The revert's header named only the newest of the commits that it undid.

**Fix.** Each commit now gets [a revert of its own](../reverts-in-turn.md). The search opens their bracket, and names its root.

**Test.** `TestRescue_NamesTheRevertOfAHandIn`.
