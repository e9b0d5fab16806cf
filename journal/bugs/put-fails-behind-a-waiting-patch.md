# A put waited behind a command that was waiting for the network

**Reproduction:** `put-fails-behind-a-waiting-patch`.

**How it showed.** At sea, a `put` exited 3 while a `patch` waited for a record that was not aboard.

**Cause.** Commits, imports, moves of the base, `release` and `gc` fetched records while they held the write turn.

**Fix.** Under the turn they read only the store (`atlas/turn.go`). If that lacks something they let go, fetch it, and try again. If the head has outrun three
such fetches, as it can on a busy station, the rest is asked for under the turn, but waited for only 0.5, 2 and then 8 s, and only of peers that have just answered.
An import decides its rows without the turn, and commits on the head that it read.

**Tests.** `TestNoCommandFetchesRecordsWhileItLocksOutPuts` and `TestWhatIsCommittedOrSettledWhileAnImportFetchesStaysReadable` in `internal/atlas`.

**Cost.** A commit whose records must be fetched checks its edits up to three times. So, twice, does one on a boat that patches or deletes ten records or more and asks first.
What is committed during an import is concurrent with it. If an earlier import is reverted meanwhile, the import fails and changes nothing.

## Attempts to break it
One serving boat ran puts, patches, deletes, imports, reverts and commits on earlier roots from four clients, beside syncs, swaps, `gc` and `repair`, while it and its station were killed in turn.
There were three runs of 2,500 edits or more, one with a station and a second boat of `d609c87`, and one with only that boat. Each edit was read back, and in the end all records were as expected, without a conflict. No put exited 3.

## Three more waits under the turn
A build was made to log every request and wait of the goroutines that held the write turn, and the tests of the root package, `atlas` and `attack` were run with it. It found three.

| Where | Cause | Fix | Test |
|---|---|---|---|
| A boat's patch or delete on a collected root, of a record that was edited since | It [reads that root's commits](patch-on-a-collected-root-revives-a-record.md). Only peers can list those, so all three tries on the store failed, and the fourth asked under the turn | The commit remembers what it has found out | `TestACommitOnACollectedRootReadsItsCommitsWhilePutsGoOn` |
| At sea, a second commit on the same older root | The head was known to hold that root, but a proof was tried first, which waited for peers | The proof is left out | `TestAtSeaASecondCommitOnAnOlderRootAsksNobodyWhileItLocksOutPuts` |
| `repair`, with patches that come after a lost commit | It fetched their records under the turn | It does that first. If nobody answers, it doesn't ask again | `TestARepairFetchesTheRecordsOfLaterPatchesWhilePutsGoOn` |

`CatchUpImportLog` and `MergeAgain` asked for nothing under the turn. The first holds up imports while it fetches, as another import does, but no put.

**Cost.** Such a repair may fetch the leaves of some patches that turn out not to need them.

**What is left.** The fourth to sixth tries, as above. And if the disk fails to read a commit that `repair` has just read, it asks other peers for it under the turn.

The join that skips its proof was tried with 360 `put --root` on one older root, at sea. They took 12.7 s, and 12.4 s at `56b416f`, and all settled.
