# Tests of timeouts failed by chance, or tried again

**Found by** [runs on a busy machine](tests-fail-on-a-busy-machine.md).

The runs below had the race detector, and a load of over 100 on 32 cores. "Stopped" ones also had their process stopped
for 0.5 to 2.5 s, about once in each second that it ran.

| Test | Cause | Fix | Runs |
|---|---|---|---|
| `TestOldRootsGoUnlessTaggedOnAnyPeer` | A wait that had overslept got half a second more, which a second stop could take | That half second is ten naps, and a stop takes only one | 60 of 60, and 8 of 8 stopped |
| `TestAColdQueryTakesFewRequestsWhateverTheDepth` | The extra request was `locate`. A step that takes a second asks whether its root is collected | That second is counted in ticks | Before: 30 of 30, but **7 of 12** stopped. After: 30 of 30, and 12 of 12 |

Neither test was changed. Counting only the time of stalled waits was tried for the second. But a step can block outside
any wait, and `TestAQuestionThatAReadOutrunsIsNotHeldAgainstItsStation` hung. So a query that is starved for a second
while timers run on time would still ask, and fail that test. It did fail once more, under the race detector at a load of about 130.

That repeated once in 12 runs that shared one core, and every time with a walk held up for 1.3 s. The test itself was wrong: it counts
requests to bound round trips, but this `locate` goes beside the walk, and nothing waits for it. So it timed the query. It now leaves out
one `locate` for each whole second that the query took. Any other request counts as before, as does every `locate` of a quicker query.

## Retries
Eight checks in `exchange` had eight tries, one in `op` had five, and a vote had twenty. Each has one now.

- A question to many peers ended as soon as a stopped process woke. It uses `op.Limit`, like other waits.
- A station that was to fail late did so on waking too, before its caller could leave. The tests' own delays now leave out
  the time for which the process stands still.
- `TestNodesThatComeAsAStationGivesUpEarnNoSecondTimeout` left 0.4 s between the station's giving up and the boat's, and
  failed 4 of 6 runs with stops. Its timeout is now 6 s and not 3, and its station gives up after three quarters of that.
  It also checks the time that the boat gives the station.

The tests in `exchange` then passed 149 times of 149. With stops, `TestASilentStationLeavesTimeToAskABoatForItsRoot` failed
once in six: a stop in the middle of a wait still counts against its 4 s.

## Not found
The page's test "consent is for the file that was asked about" failed once, at a load of 130. It was run 21 times at a load
of about 200, with the browser slowed by 1, 4, 12 and 25 times. Four of the five slowest ran out of their 20 s while
choosing the first file, and the other 17 passed. That shows no race, and nothing was changed.
