# A `repair` that could mend nothing took minutes

**How it showed.** In the checker's seed 73002 at fd2c534, under a load of 110, a wiped station's `repair --timeout 2s` was still running after 92 s, after the total loss (promise 14). It had begun its first rebuild after 72 s.
That run left no trace of those seconds. In two shorter runs, every station repeated `repair` after the loss, and noted its stacks every 1.5 s. Those repairs took up to 59 s, of which up to 38 s in the queue.

**Causes.**

- The station's own upkeep had the turn, and was waiting for a replay, which takes 20 s to fail, or for the copier. Neither showed as a wait, so whoever queued behind it took that for local work.
- Failing replays [use up a repair's timeout](repair-outlives-its-timeout.md), but those of the heads didn't.
- The heads were tried, with all their waits, once beside the audit of the disk and once after it, however short that was.

**Fix.** A replay shows as a wait, and upkeep stops waiting for the copier once a repair queues. The replay of a head has what is left of the timeout, like any other. A repair sees to the heads beside its audit only once that has taken a second.

**Tests,** in `internal/station/custody`. Each failed without its part: `TestARepairQueuesOnlyForItsTimeoutBehindAReplay`, `TestAPassDoesNotWaitForTheCopierWhileARepairQueues`,
`TestTheReplayOfAHeadHasOnlyWhatIsLeftOfARepairsTimeout` and `TestARepairDoesNotTryTheHeadsTwiceForAShortAudit`.

**Cost.** A `repair` that queues behind a replay exits 3 after its timeout, even if that replay would have succeeded; the upkeep goes on. A `--timeout` that is shorter than the head's replay makes `repair` rebuild from all commits, as for older roots.

**Afterwards,** seed 73002 passed, and its two repairs after the loss took 2 and 8 s. That says little, as the load was lower, and a repair mostly gives up in the queue. In one of the shorter runs, now at a load of up to 140,
repairs still took up to 40 s. In the three that were read, about 17 s went on the waits below, and most of the rest on fetching what was left of some 90 older roots.

## Behind upkeep that is getting somewhere
The tester of these fixes restarted six stations just after a call, and paused one. `repair --timeout 2s` on the others often exited 3 only after 6.6 s. A trace of the queue showed no wait that went uncounted:
the upkeep received nodes of the station's share after 1.5, 3.0 and 4.5 s, each time after a stall, and the repair ended 2 s after the last of them. The timeout is for time without progress, so that is no bug, and nothing was changed.

## Still open
A repair that has the turn still sits out one wait after another: for the likely holders, a search, the commits, a replay, a rebuild, and then some of those for older roots. Each has the whole timeout.
Only time is lost, and only where both segments and their commits have no copy in reach. `TestKnownBugAStationsRepairOfWhatIsLostForGoodTakesSeveralTimeouts` shows it.

Making those waits share one timeout, as a boat's do, was not tried. The first search would use it up, and the rebuild, which is what mends a lost segment, would have no time to fetch its commits. A fix would have to try the ways side by side.

## Afterwards
A station's repair counts all these waits against one timeout, and its searches leave half of that to the rebuild. [One clock](../one-clock.md) has the fix, and the new names of the tests.
