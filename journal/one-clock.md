# One clock for each command

## The problem
`--timeout` bounds a command's time without progress. Eight known issues were about it. A command's waits already shared
a count of lost time, but each feature decided for itself what cleared that. A search had a memory of words, and a check
ashore had a count of its own. A station's repair had none, and the control socket began again at each sign of life.

## The rule
`internal/base/op/clock.go` has it.

| The command | Its clock |
|---|---|
| Waits for peers | Runs. Waits side by side count once |
| Gets data that it waited for, or takes named work past its highest mark (`op.Reached`) | Goes back to zero |
| Does local work, or does named work again and moves | Stands still |
| Goes to the serving peer | Goes with it, and comes back ten times a second (`op.Reading`) |

| Where | Name and mark | What it replaced |
|---|---|---|
| A search for a root | Each word and each finding, once | `op.Memory`, `Watchdog.BreakEven`, three kinds of end, and an excuse for prompt answers |
| A check ashore | Each pass, by segments | Its own count of lost time |
| `history` | Each commit followed, and each collected parent, once | `op.Moved` |
| Local stages | The stage, by its count | Any count above zero |
| A station's repair | Each root that is made again, once | A whole timeout for each wait |
| A tag's claim | None: it is a last step (`op.Last`) | One rule in port, and another at sea |

The sequencer is a state machine without contexts, so it keeps its own mark for each lane. Requests over a link carry what
is left of the timeout, as they did. The station doesn't run the caller's clock.

## What was weighed
- **Repeated work could run the clock.** That is the letter of the contract. But a check of ten minutes that loses its
  station half way would exit 3 while it is reading at full speed. Stopping the clock keeps it alive, and yet gives it
  no more time to wait afterwards. One step stops it for at most a second.
- **A repair with only a shared clock** took 2.8 s for `1s`, where 2.5 is allowed. A trace showed 1 s for the segments,
  0.75 s for the commits, a first inventory, which is progress, and 1 s for the rebuild. Without that inventory the
  rebuild would have had 0.5 s. So a search that a rebuild may follow has half of the timeout.
- **Charging every search** [had cost reads](bugs/searches-renew-a-timeout.md#attempts-to-break-it). Here the first to find
  where a root is leaves the whole timeout, and only a repeat is charged. A repeat can thus be cut short before a boat has
  answered. It then fails as unreachable, and doesn't call the root collected.
- **That was not enough.** On real processes, a query's second search still waited a second for a paused station, and left the
  fetch 1.5 s of `2s`. One read failed so in two fleets of four. So a repeat ends as soon as it has the same answers.
- **A tag's claim with what any late wait has,** 0.75 s, would miss a station that takes a second to say that the tag came
  too late. As nothing follows it, it gets the whole 1.25 s by which a command may overrun.

## Measured
Five stations had collected a root that a boat kept, and one of them was then paused. Each fleet got 12 queries there, with
timeouts of 2 to 8 s. The machine was busy.

| | `d119d5db`, 4 fleets | One clock, 3 fleets |
|---|---|---|
| Queries answered, in each fleet | 10 | 10 |
| A station's answer, with `3s` or more | 2.0 to 2.3 s | 1.0 to 1.3 s |
| A station's exit 3, with `2s` | 4.6 s | 3.0 s |
| A boat's exit 3, with `2s` | 3.2 to 3.8 s | 3.9 to 4.6 s |

The boat's exit was traced in three more fleets, where it took 4.7 to 5.1 s. It came 2.0 to 2.4 s after the last new nodes.
In one further fleet of the new build, every query exited 1. That also happened with `d119d5db` in an earlier run. The boat
was probably attending the paused station, but that was not checked.

Recorded runs under faults had one seed each, and were made before repeats ended early. No answer was wrong. These calls
exited 3 over 2 s after their timeout, counted from their start. They were not traced, so some may have had progress.

| Run | `d119d5db` | One clock |
|---|---|---|
| Four disks of six are lost | 21 of 260, of which 17 `sync` | 2 of 204, of which 1 `sync` |
| Short retention | 1 of 155 | 1 of 181 |

## Costs
- A `tag` that has spent its timeout exits 0 unclaimed if its station takes over 1.25 s, where that took 4 s before. As at sea,
  `status` says so, and the next `sync` makes the claim and says if it came too late
  (`TestAClaimThatIsCutShortIsReportedAndMadeByTheNextSync`). The command itself prints no warning.
- A serving peer that is silent for 1.2 s once the timeout is spent passes for stopped.
- After one failed epoch, the next renews no timeout until it has worked for 0.5 to 1 s, or reaches the tip. A call that has
  spent nearly all its timeout on the failure may exit 3 just before its commits settle.
- A `repair` with a short timeout can spend it on silent stations, and exit 3 where it would have gone on to rebuild.

## A write to a paused peer
No clock can make that exit 3. Whatever the last message before the commit is, the peer may stop just before it writes or
just after, and the command sees the same silence. Exit 3 says that nothing was written, which is false in the second case.
To hold back the end of the input until the peer answers would pass the test, whose peer never reads. It would only move
the moment. So this is listed as a proved limit.

## Still open
The second try of an epoch counts after a second of work, even if the first got further. Otherwise the callers of a large
epoch that failed late would time out during a sound second try. The fix is to tell them that the work is repeated, so
that their clocks stand still. That needs the mark in the sequencer's messages and the port call's notices, and would also
cover a new sequencer, which knows nothing of earlier tries. `TestKnownBugALongSecondTryRenewsATimeout` shows it.

Three counts remain beside the clock, as they also serve work that has none, or waits with limits of their own: the time
lost in a `Lock`'s queue, `op.EndIfStuck`, and a repair's sum of failed replays.

## Tests
These have the same steps and limits as before.

| Was `TestKnownBug…` | Is |
|---|---|
| `AStationsRepairOfWhatIsLostForGoodTakesSeveralTimeouts` | `TestAStationsRepairOfWhatIsLostForGoodEndsInTime` |
| `TwoTriesThatFailEachRenewATimeout` | `TestASecondTryThatGetsNoFurtherRenewsNoTimeout` |
| `APeerThatIsStoppedDuringACallGetsASecondTimeout` | `TestAPeerThatIsStoppedDuringACallGetsNoSecondTimeout` |
| `EachSearchForACollectedRootRenewsATimeout` | `TestASearchThatIsRepeatedRenewsNoTimeout` |
| `WorkThatACheckRepeatsRenewsWhatIsLeftOfItsTimeout` | `TestWorkThatACheckRepeatsRenewsNoTimeout` |
| `AVerifyWhoseStationIsLateStillAsksWhyItFailed` | `TestAVerifyWhoseStationIsLateEndsInTime` |
| `ATagGetsASecondTimeoutToBeClaimed` | `TestATagInPortGetsNoSecondTimeoutToBeClaimed` |

Two tests demanded that repeated work renew a timeout, and were changed.
- `TestACheckThatStartsAgainGoesOnWhileItMoves` wanted a repeated segment to earn all that its try was given, which the known
  bug's test forbids. It wants what was left. `TestClock` shows that repeated work which moves loses no time.
- `TestProgressMakesTheTimeoutOfACommandWholeAgain` reported a count of 1 five times, and now counts upwards.
  `TestLocalWorkThatIsRepeatedDoesNotRenewATimeout` has the other side.
