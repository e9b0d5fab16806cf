# Two stalls at full size

One came [in the load](#the-timeline), and one [after a loss of power](#a-tenth-loses-power).

**In the load,** at `a518bc76`, 250 stations loaded 20 million records every 63 s, with four benchings in seven minutes. Then no root came from 05:47:44 to 05:51:46. Nothing was lost.
This is traced from the logs and final counters of 225 stations. No machine kept counters by the second.

## The timeline
| Time | What happened |
|---|---|
| 05:47:35 | One station is benched for its link. Its shares of two epochs go to about 20 others, in small parts |
| 05:47:44 | The older of those epochs is sealed, and its calls are answered |
| 05:47:47 | Two more are benched for their links, one on each side |
| 05:47:49 | So the other side's copies are in doubt, and **three published epochs redo the shares of every benched station,** urgently |
| Until 05:48:43 | Five more are benched, as silent, or for their links or disks. A ninth answers no ping |
| 05:48:15 on | The epoch in flight needs their rows again, and so their runs sorted again. For seven runs, only stations that don't answer may have a copy |
| 05:49:24 | One run has been lost six times. **The epoch fails,** and is cut in halves |
| 05:49:36 | The last warning of an unreachable station |
| 05:50:48 | The partner's side has the first half's root |
| 05:51:46 | The sequencer's side has it too. Until 05:50:45 it had also built 409 jobs of the published epochs, of which 402 had four segments or fewer |

So two minutes went in waiting for nine stations, one in building half an epoch again, and one more on the side that was redoing sealed work. That this work caused the last is inferred.
The sequencer and the partner stayed, nobody was deposed, and no station but those was benched meanwhile.

## Why the nine did not answer
Seven of them have counters. Each served 1,100 to 1,800 bulk walks, for 26,000 to 35,000 s in all. The eighth busiest spent 1,100 s on them, and the median station 36.
Yet they used little more CPU than others, and sent about as many bytes. They could not open connections, and one heard of its own benching 71 s late.

| Guess | For | Against |
|---|---|---|
| **Benching passed along their groups.** A benched station's work goes to those that share its segments, and all stand-ins fetch from those | They fell one after another, over a minute. Seven runs had no copy elsewhere, so some share groups. Each of the four sites had two or three of the nine, as two whole groups would. Two had parts of an earlier one's shares | The second to fall had no part of the first one's. They sent few bytes for stations that were swamped |
| **Their machines' network failed,** as on one host, and the walks only piled up | The few bytes, and the failed connections | Nine by chance would seldom hold all copies of seven runs |

Their groups were worked out later, from the sequencer's status. **Four of the nine were one whole group, and three more shared another.** That is no chance among 120 groups, so the first guess stands. Why the first of each fell is not known.

## What was changed
The simulator, whose streams don't slow each other, can't show the stall. [A later run](after-the-full-size.md#what-each-change-did) had all these changes, and no such stall.

| Change | Test |
|---|---|
| In a large fleet, a station is not benched for slowness while one that shares a group with it is benched. Silence still counts. That would end the first guess's chain | `TestBench_takesOneOfAGroupForSlowness` |

**Tried, and taken back:** a sealed share was made again only if a benched station of the other side shared a group with its owner ([patch](trials/own-twin.patch)). Among 250 simulated stations, a lost site then cost
19.9 s at one moment, in place of 9.2. Presumably both builders of some segment were there, and were no custodians.

Three more changes followed.

| Change | Test |
|---|---|
| **Stations' bulk walks take turns.** 48 run, eight at most for one asker, and the rest wait in order. Upkeep has a queue of its own, as it pauses while it holds a place. Beyond 2,048 waiting, an asker is refused, and takes that for lateness | `TestTurns`, `TestBulkWalk` |
| **A large epoch waits for a run whose holders are late.** After six failures to sort it, it makes six more tries, 10 s apart, while a custodian is up but benched. Here they answered 12 s after the epoch failed | The scenario `late-runs` |
| **A sealed large epoch's stand-ins are not urgent while its builder is only benched.** The segments are then on two disks. The work shares a core with the epoch in flight, and no longer stops it | The scenario `urgency` |

The first was measured in one process, on six busy cores. Sixty stations each asked one for a segment of 3 MB, 25 times at once. Memory is what was live at both ends together.

| Two runs each | Peak, MiB | A tenth had finished, s | Half | All |
|---|---|---|---|---|
| All at once | 1,956, 2,362 | 6.9, 11.1 | 10.8, 15.5 | 13.2, 17.8 |
| In turns | 368, 414 | 1.9, 2.5 | 9.8, 7.7 | 19.5, 12.1 |

## What is left
- **What is made again after a root goes to a stand-in for each segment,** as readers look for it there. Each such job pulls from a whole side. They should be few, and tell the readers.
- **A stand-in that is not urgent stays so,** even if a later job comes to wait for it. It then has half of a core.
- An epoch still fails, and is halved, for a run that stays out of reach. It could go on without that call.

## A tenth loses power
25 stations lost power early in a burst of 100 calls, and were ready again about 50 s later. Large calls took 228 s in the median and 299 at most, against 75 and 85. No epoch failed, and no lead changed.

| Time | What happened |
|---|---|
| 06:03:13 | Their connections are reset. Small epochs take up to 8 s for the next 20 s, and then no longer than usual |
| 06:03:26 | The jobs of 99 large calls begin, without them |
| 06:04:44, 06:05:02 | The partner's side and the sequencer's have that root. In the burst before, the two stages had taken 42 s, and now they took 96 |
| 06:05:02 | **New sides are taken up, between that epoch and its rebase.** 15 stations change sides, and the same partner is appointed again |
| 06:05:33, 06:06:30 | The sequencer's side and the partner's have the rebase. The 99 calls are answered |
| 06:05:35, 06:07:57 | Likewise for the last call's epoch. It waited for two stations that had lost power, which fetched for two minutes. Its caller was told that it was getting nowhere |

**An appointment made the partner forget who had built the new segments.** Its side's jobs therefore went to custodians that had no copies yet. In the last call's indexes, its median job fetched for 20 s,
and for 50 on a restarted station. On the sequencer's side, which remembered, those were 1.4 and 4.9. So that cost most calls about 57 s, and the last 140.

A partner that is appointed again in a large fleet now remembers its builders for three minutes (`TestAppoint_againKeepsTheBuildersOfFinishedEpochs`).

Builders that change sides are of no use to either lead, and here the 25 were back before the new sides were taken up. So there are three more rules (`TestSides`):

- New sides wait for a large epoch's rebase.
- Above 24 stations, sides are not judged while a large epoch is in flight or uncopied, unless one is crippled, or their unevenness has cost a minute. Holding up large calls until the copies were made would have cost 40 s.
- Sides that wait are dropped once they are no better for the present workers.

What is left:

- **Another partner still starts without the builders.**
- **A job that fetches is never given away,** as it moves.
- The sequencer's side fetched for 25 s in the median job of the first epoch's indexes, where the partner's took 3. [Two groups had lost that side.](lent-custodians.md)
