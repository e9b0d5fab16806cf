# A count of conflicts that was cut off passed for none

**How it showed.** If the link dropped near the end of a repeated `sync`, that exited 0 with `"conflicts": 0` though its commit was in conflict, and no later sync said so.
Found by a tester of [the fix before](sync-misses-conflicts-that-settled-earlier.md).

**Cause.** The boat counted after its head had moved, and on an error kept the stations' count, which nobody had made.

**Fix.** It counts before the head moves. If the conflicts are out of reach, the sync exits 3 and the commits stay pending, so the next one counts. On any other error the head moves, and the sync still fails. A full disk counts without keeping what it reads.

**Test.** `TestASyncThatCannotCountItsConflictsLeavesThemToTheNext` in `internal/boat`.

**Cost.** Such a sync exits 3 for as long as those conflicts can't be read. Its commits have settled all the same.
A station's head, and that of a boat that syncs by itself, moves on without a count, so the error also names `conflicts`.
A repeated sync also downloads the conflicts near its records: 12 MB in one case with 17,000 new records among others' conflicts, and 22 MB for two crowded records, where it had taken 15 kB.

**Broken, and fixed.** A tester of this fix found that a full boat, on a link that lasted 8 s at a time, began its count anew in every sync, and never moved its head.
A full boat now counts after its head has moved, and exits 3 if it can't (`TestAFullBoatThatCannotCountItsConflictsSaysSoAndMovesOn`).

## Still open
Only that error tells of it, so if the command is interrupted during the count, no sync names those conflicts. A tester of that change found it. To count first was the first try, and left such a boat stuck.
`TestKnownBugNoLaterSyncCountsWhatAFullBoatCouldNot` shows it.

## Since then
This is closed. A sync reads its conflicts from its root, and leaves those that it can't read to the next: see [conflicts-of-a-sync.md](../conflicts-of-a-sync.md).
