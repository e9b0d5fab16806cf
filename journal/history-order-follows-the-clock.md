# History listed a replaced edit as the newest

Covers `history-order-follows-the-clock`.

**How it showed.** After a clock was set back, `history` and `log` had an earlier edit on top.

**Cause.** Both sorted by time alone.

**Fix.** A commit comes before those that it had seen, and the clock orders only the rest.

**Test.** `TestACommitIsListedBeforeThoseThatItHadSeenWhateverTheClocks` and `TestAHistoryOfManyWritersIsInOrder` in `internal/atlas`.

**Cost.** Both read the logs of commits' parents: `history` all of them, and `log` those of the 128 writers whose latest commits are newest by the clock.

**Still open.** In a `log` of more writers, a commit of one of the others is put only before that writer's earlier commits, and those that its parent names as pending. So it can come after a settled
commit that it had seen (`TestKnownBugALogOfManyWritersFollowsASlowClock`). Without the bound the order is right, as in `history`. But only a parent's log says what it holds, so every `log` would fetch
a part of one log for each writer that the atlas has ever had. Stations would have to keep the order in which commits settled, and tell it.
