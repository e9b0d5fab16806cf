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
