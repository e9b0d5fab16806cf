# Messages that were too large were dropped in silence

Covers `oversized-order-poisons-the-lane`, `oversized-report-poisons-the-lane` and `recompute-of-a-long-history-never-ends`.

**How it showed.** A valid commit never settled, and every other call in its lane waited a minute or more at each try.

**Cause.** Three things had no bound, and a message may have 80 MiB. One that had more was dropped, and the sequencer took the silence for a stalled owner, six times over.

| What grew | Now |
|---|---|
| The inline rows of all jobs, which can end up in one order | Each job has a share of 32 MiB, and holds its rows if they are more. Offers beyond 32 MiB are sorted again, and held |
| A result's ids of conflicts, 100 for each writer | 1 MiB in all, first for the epoch's own writers. The counts stay. The same for each call of an answer |
| The plan, in every order for documents | Beyond 1 MiB it is stored as chunks, which the owners fetch |
| Found by reading: the offer of an inbox, or of another root's commits after a long split | 8 MiB of descriptions at a time, oldest first |
| Found by reading: one writer's runs in an order to sort, the number of such jobs, and the frames of a vote | 4 MiB, about 1,024, and 60 MiB |

An order or a result that still can't be sent, or made, fails its job at once. An answer goes without ids, and a backup goes empty.
Sending long messages in pieces would have been less code, but heartbeats share that stream, and would wait behind them.

**Tests.** `TestAMessageThatIsTooLargeIsNeverTakenForSilence`, `TestALongHistoryIsOfferedInPartsThatCanSettle` and `TestAVoteFitsInAMessage` in `internal/station`; `TestTheInlineRowsOfAnEpochAreBounded` and
`TestNoOrderGrowsWithTheHistory` in `assembler`; `TestALongPlanIsStoredInPiecesAndReadBack` in `builder`; `TestTheIDsOfConflictsAreBoundedOverAllWriters` in `internal/settle`.
The simulator has a station whose orders can't be sent.

**Cost.** In a fleet of over four, a small epoch's rows are pulled sooner than they were, at a round trip: from 128 KiB a job, if all of 250 stations have one. Each plan is encoded once more.
A `sync` may list fewer ids than before, and then counts a record once for each of its own writers that is party to the conflict, as it did beyond 100.
`Order` and `Commits` have a new field each. Every owner still holds the whole plan in memory.
