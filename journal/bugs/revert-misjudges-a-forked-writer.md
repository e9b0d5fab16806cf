# A revert took a value as replaced by a commit that had seen only another branch

**Found by** the oracle of edits, seed 11069.

**How it showed.** After a writer had forked, a value that a revert brought back was hidden or idle, where it should have been in conflict.

**Cause.** Whether a rival had seen a commit was judged by its number, as in [the ledger](forked-ledger-skips-a-row.md).

**Fix.** If the settled root has that commit beyond a fork, the rival's ancestry is asked by hashes (`atlas/twigs.go`).

**Test.** `rival_that_saw_another_branch_of_a_fork` in `test/oracle`.
