# A sync that brought nothing left the ledger behind

**Found by** `TestDamagedLedger/*/at_sea`, which failed once in 2,925 subtests.

**How it showed.** An import at sea exited 3, and said to sync first, just after a sync.

**Cause.** The ledger caught up only when the head moved. So if nobody had written since the last sync, the advice didn't help,
whether the ledger was damaged or its last catching up had failed.

The import that failed was the test's first, before any damage. Its boats got their first head before they had a ledger, and their next
call brought nothing. One writer in 16,384 has a member's mark by chance, and at sea the boat couldn't ask whose that one was.
With odds of one in eight the test failed at once.

**Fix.** `DB.AdvanceOnWord` calls `BeforeHeadMoves` also for a root that the head has. That reads a few local notes if the ledger is
up to date. If commits of the member's are out of reach, such a sync now looks for them as any other does.
The boats of the importer's tests catch up with their first head, as a join does.

**What is left.** A few tests of `atlas`, `recovery`, `rescue` and `importer` fail if every writer has the mark. So each may fail about once in 16,384 runs for each of its writers.

**Test.** `TestLedgerIsRebuiltByASyncThatBringsNothing`.
