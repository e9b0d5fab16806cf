# `repair` of many roots was slow, or gave up

**How it showed.** Six stations had 300 roots. Three lost their disks, and one of those stayed down. Once custody was
[a state machine](../custody-as-a-machine.md), `repair --timeout 2s` took four times as long as at `d3ab02e9`, or exited 3
although every commit was in reach.

**Causes.** We logged each task of the repair's machine, with its time and the command's clock.

| Cause | Seen in one repair | Change |
|---|---|---|
| Older roots are listed 16 at a time, and each batch had its own search in vain | 19 searches took 21 s | A search begins last, so one has all the roots |
| After each root was made, all the others were listed and fetched again | 17,751 fetches of a root took 32 s | An older root looks again only in its turn: 600 fetches, 1.6 s. The station's own upkeep gains too |
| The head's first replay could take the whole timeout. The search and the runs then took the overrun | The rebuild had 1 ms to find its commits | That replay has half, as the search has |
| A chore that failed meanwhile was never tried again | The inventory failed after 1 ms | Once a head is made, a failed chore begins another round |
| Prompt denials ran the clock | Under load, 7 batches had put 3.25 s on it | A survey is progress, unless a holder has yet to answer or the repair has failed |

**Wrong guess.** We took the first two for all of it, as with those changed it ended in 16 s. But on four cores we had never seen
the exit 3. It came with the fleet on one core, beside five busy loops, and then with those two changes as well.

| `repair`, on a machine with other work | `d3ab02e9` | Before | First two changes | All |
|---|---|---|---|---|
| Seconds with `--timeout 2s`, on four shared cores | 15, 17 | 55, 63, 68, 96 | 16, 16 | 14, 18 |
| The same with `60s` | 52 to 56 | | | 22 |
| Repairs that exited 3, on one core with the loops | 0 of 8 | 1 of 4 | 3 of 4 | 0 of 16 |

In the last row, 6, 3, 1 and 2 were still making roots when they were stopped, after 75 s or, in the last column, 130 s.
The last three changes were measured only together.

**Tests,** in `internal/station/custody`, each of which failed before: `TestLadder_workFollowsTheLostRoots`,
`TestTheFirstReplayOfARepairLeavesTimeToRebuild`, `TestToFindWhatARootHasLostIsProgress`, and the end of the scenario `repair`.
