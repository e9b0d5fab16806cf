# After a full restore, a reader was never told that its root was lost

Found by the tester of the operator's tools.

**How it showed.** A reader's root held a commit that no backup had. Every `sync` exited 3 with all stations up, and `status` said nothing.

**Cause.** The search that finds [a base to be lost](restored-stations-strand-boats.md) also settles what is left of it, so it ran only on a writer's word.

**Fix.** It runs for a reader too, but settles nothing. The reader's `sync` exits 1 and says what to do, and `status` has `base_lost`. The reader is not moved to the stations' root,
as its head would lose commits that a boat may yet bring back.

**Test.** `TestAReaderIsToldThatARestoreHasLostItsRoot`.

**Cost.** A reader whose base the station doesn't list makes it search every three seconds of the call, as a boat does. If all the commits can be found but no writer has brought them in, its `sync` still exits 3. That is no bug, as the root is not lost, and waits for a writer's call.
