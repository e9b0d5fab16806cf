# After a full restore, a reader was never told that its root was lost

Found by the tester of the operator's tools.

**How it showed.** A reader's root held a commit that no backup had. Every `sync` exited 3 with all stations up, and `status` said nothing.

**Cause.** The search that finds [a base to be lost](restored-stations-strand-boats.md) also settles what is left of it, so it ran only on a writer's word.

**Fix.** It runs for a reader too, but settles nothing. The reader's `sync` exits 1 and says what to do, and `status` has `base_lost`. The reader is not moved to the stations' root,
as its head would lose commits that a boat may yet bring back.

**Test.** `TestAReaderIsToldThatARestoreHasLostItsRoot`.

**Cost.** A reader whose base the station doesn't list makes it search every three seconds of the call, as a boat does.

## Two gaps

Both were found by the tester of that fix.

- **After `repair --back-to`** all the commits are still on the shelves, so the root was not called lost, and nothing settles them on a reader's word. Its `sync` exited 3 for ever.
  Now a reader is also told if the head lacks some of them, and every other station says that it has not heard of the root. `TestAReaderIsToldOfARootThatTheStationsWentBackFrom`.
- **Without `--timeout`** a boat or reader waited for ever, as it acted on the notice only when its time ran out. So did a serving peer's own syncs.
  Such a call now notes the lost base at once, and ends at the third notice. `TestASyncWithoutATimeoutIsToldThatItsRootIsLost`.

**Cost.** A call without a timeout waits only about ten seconds for a boat that has the commits. A reader's search also asks every station about the root.
