# History listed a replaced edit as the newest

Covers `history-order-follows-the-clock`.

**How it showed.** After a clock was set back, `history` and `log` had an earlier edit on top.

**Cause.** Both sorted by time alone.

**Fix.** A commit comes before those that it had seen, and the clock orders only the rest.

**Test.** `TestACommitIsListedBeforeThoseThatItHadSeenWhateverTheClocks` in `internal/atlas`.

**Cost.** They read the logs of the parents of up to 128 writers' latest commits. Of further writers, a commit is put only before that writer's earlier ones and those that its parent names as pending.
So in a larger log, a commit whose clock is slow can still come after a settled one that it had seen.
