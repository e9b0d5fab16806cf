# History listed a replaced edit as the newest

Covers `history-order-follows-the-clock`.

**How it showed.** After a clock was set back, `history` and `log` had an earlier edit on top.

**Cause.** Both sorted by time alone.

**Fix.** A commit comes before those that it had seen, and the clock orders only the rest.

**Test.** `TestACommitIsListedBeforeThoseThatItHadSeenWhateverTheClocks` and `TestAHistoryOfManyWritersIsInOrder` in `internal/atlas`.

**Cost.** Both read the logs of commits' parents.

## More than 128 writers
**Cause.** To bound that cost, `log` read the parents' logs of only the 128 writers whose latest commits were newest by the clock. A commit with a slow clock is not among those.

**Fix.** The bound is gone. A commit can't have been seen by one that it had seen itself. So `log` reads the candidate's own parent's log, and then only those of the writers whose next commit that lacks.

**Test.** `TestALogOfManyWritersIsInOrder`, `TestALogOfManyWritersReadsFewOfTheirParents`.

**Cost.** One whole log, and then its differences from one listed commit's parent to the next's. Placing the commit of a boat that was long away reads a part of one log for each writer that has committed since it sailed,
which may be more than 128. For most commits it is fewer.

## Attempts to break the log of many writers
With 2,000 writers, each on a root up to 1,000 epochs old, `log` of 50 fetched 4,116 chunks in place of 1,562, and took 0.38 s in place of 0.17. For 500 commits that was 2.4 s in place of 0.9.
That is the price of the right order, and it stays.
