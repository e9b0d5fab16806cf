# A revert that changed nothing in the end had an unchanged row imported again

**Found by** the oracle of edits, and the reading of the known issues.

**How it showed.** (1) Import, the same with `--replace`, a revert of the first, its redo, and a patch. The same file then overrode the patch, in a conflict. (2) The same followed the revert of an edit that an older build had made (seeds 5172, 5231 and 92216).

**Cause.** An import that only saw its row was in doubt after any revert that might concern an earlier import: also one that was redone, and one of any old commit.

**Fix.** Reverts and redos cancel. A revert of a commit that the ledger doesn't know counts only if no import in the ledger wrote that row, as such an import would have kept it from the record.

**Test.** The sequence `same_file_after_a_replace_a_revert_and_a_redo`, and `TestUndoingAnOlderBuildsEditLeavesARowKnown`.
