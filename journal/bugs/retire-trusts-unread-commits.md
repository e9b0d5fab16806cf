# `retire` and `verify --all-copies` passed while the remaining copy of a commit was damaged

**Found by** the tests of operations.

**How it showed.** Of two stations, the one that stayed had a bad sector under a commit. Both commands exited 0, and the commit went with the retired station.
Damage to a log or a top node passed too.

**Cause.** For runs, logs and top trees, a station asked only its store's index. It read a segment, but only once in each life. A collection dropped surplus runs on the same word.

**Fix.** All three have [the remaining copies read](../proofs-of-safety.md#retire-verify---all-copies-and-collections), each time.
The test for a collected root's log showed one more fault: no station asked a retiring one for such a log.

**Tests.** `TestRetire_MendsTheRemainingCopy`, `TestRetire_MendsTheLogOfACollectedRoot`, `TestVerifyAllCopies_ReadsAllThatIsKept`, `TestCollect_KeepsTheOnlySoundCopyOfARun`.
