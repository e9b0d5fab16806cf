# Working while the uploads run

*This describes [a trial](trials/faster-calls.md) whose code is not in the product.*

## The problem
A burst's stations were mostly idle for the 10 to 20 s of its uploads, and then had the whole epoch before them. From the last byte to the root took 5 to 6 s
on 16 stations of one machine, where under 3 were needed, and [24 s on 250](rehearsal.md#what-bounds-it), where about 10 were.

## The options
**Rows sent ahead, and all leaves built after the cut.** This was reasoned, and not built. It builds no leaf twice, but:
- It needs owners before the rows exist. Two thirds of the rows are of new records. They land in a few old segments, and are spread by anchors that later edits bring.
  By estimate, 15 to 30% would go to the wrong station, and be sent again.
- Old records would be looked up and merged twice, and rows would need a way to override and cancel each other.
- It leaves about 4.1 s after the cut on 16 stations, and 12 to 16 on 250 (estimates).

**An [early epoch](trials/faster-calls.patch)** applies the edits that have come, and the next epoch the rest. Each edit is still sent, merged and derived once. Shares, sums, lost
stations and a new sequencer need nothing new, as it is an ordinary epoch. Its price is the nodes that both epochs touch. To find that beforehand, one station of 2 million records settled a call as several commits:

| MB written | As one | Two | Three | Four |
|---|---|---|---|---|
| A survey call | 124 | 134 | 139 | 146 |
| A scattered one | 212 | 244 | | |

So there is one early epoch at most. The scattered call also took a third more CPU in two, so such uploads are not begun early. The sequencer knows them by their samples, whose earlier and later keys are mingled.

## The result
Each cell is one run, on a machine that was half to wholly busy with other work. Pairs are without and with an early epoch. In the first and last rows, "without" is `d98252e2`.

| | From the last offer to its answer, s | The slowest call, s | CPU until the root; in all, s | MB between stations |
|---|---|---|---|---|
| 8 calls on 16 stations, as first built | 6.1 → 3.9 | 21.8 → 18.9 | 60 → 66; 132 → 149 | 1,889 → 1,970 |
| 3 calls on 10, likewise | 3.6 → 2.3 | 13.9 → 12.3 | 20.4 → 21.0; 39 → 43 | 665 → 697 |
| 8 on 16, with cheaper building and copies on both sides | 4.9 → 3.3 | 17.0 → 16.5 | 61 → 51; 135 → 109 | 1,910 → 1,973 |
| A lone call, stations 150 ms apart | 2.5 to 2.7 → 1.3 to 2.0 | | | 221 → 227 |

**Both aims are missed.** A burst needs under 3 s. A lone call took 3.1 s beyond its upload, where it took 3.9 and needs 2.5; other work of the same hour has a part in that.
What is left of the burst is 2.4 s for two fifths of the edits, and 0.9 s for the rebase and the vote. One upload ended a second after the rest, and the early epoch was done by then.

The third row's CPU is the machine's noise, as an early epoch can only add work. The first two say about 12% more in all, half of it in copies. That was not measured again on a quiet machine.
Disk at rest was 5 to 10% higher before any collection.

## Among hundreds
`make capacity` has early epochs, and they **gain nothing there,** so fleets of 100 or more have none. That was not tried on many machines.

| The slowest of 100 calls on 250 stations, s | Without | Cut at six tenths of the edits | At four tenths |
|---|---|---|---|
| The model's own costs | 59.7 | 64.2 | |
| Costs that give the stages' real times | 51.1 | 55.4 | 54.9 |
| Those less a quarter | 43.0 | 44.9 | 42.8 |

Some of these runs also gave the stations that take calls smaller shares, which changed little. With four tenths of the rows, the model's second stage of indexes takes three quarters of the whole's time. It lists nearly as many segments, pulls
between all pairs, and can't begin until the early one has ended. The real machines' sending [went by the rows](even-sources.md) more than the model's does, which would leave a gain of up to 5 s.
For 26, 60 and 100 small stations, whose calls begin over ten seconds, the model shows no difference beyond its seeds'. The gain needs uploads that end together, or cores to spare.

## Wrong guesses
- **We expected 4% more CPU, and it was 12%.** The bytes built had hidden that a fifth more nodes are written. Custodians also lacked the interim versions on which the deltas rested, and asked for them one by one.
- **A load had an early epoch,** and took 8% more disk for no gain. Its uploads wait for the processor. A station that is far behind its link now cuts no slices.
- **The next epoch first waited for half of the early one's indexes,** as any large epoch does. It needs only the documents.
- **Edits don't arrive evenly.** While a boat's subflows starved each other, blocks came in clumps 2 s apart, and the early epoch began as the upload ended.

## Faults
An upload that fails costs the others their gain, and a wait of at most 2.3 s among 16. One that only lags may hold them for 4.6 s, where it was 3.3.
The simulator's usual seeds have few early epochs, so `--bursts` makes many: 300 seeds planned 650 and finished 341, with no violation.
On six stations, `bench portcall` killed and paused stations and cut off a site around early epochs, and all 84 answers were right. **The promise checker's uploads are too quick to have any.**

Each guard was removed in turn, and these failed:

| Guard | Test |
|---|---|
| An interim root is never published | `TestEarlyEpoch/edits_that_were_not_signed`, and a seeded bug of the simulator |
| A commit that edits a record twice is applied whole | `TestEarlyEpoch/a_record_twice_in_one_commit` |
| So is a run that meets a fork | `TestEarlyEpoch/a_twin_that_settles_meanwhile` |
| The rest starts where the early epoch ended; lost slices are sorted again as slices | Seeded bugs of the simulator |

`TestPlanEarly` covers runs that build on each other, and the sequencer's scenarios a plan that leaves a run out.

## What faults cost
We expected the dropped work to be a fault's main cost. **Keeping it cost more.** An early epoch was dropped if a benched station was taking one of its uploads, but not if that station had only built some of it.
These are the slowest large calls on 26 stations, in seconds, by [the benchmark's method](earlier-figures.md#a-slow-silent-or-lost-station). Each figure is one wave, on a machine 32 to 97% busy.

| Build | No fault | A slow processor | A thin link | A pause | A kill | The sequencer paused |
|---|---|---|---|---|---|---|
| `d98252e2`, with no early epochs | 14.0, 14.1 | 16.8 | 15.5 | 13.8 | 16.1 | 19.9 |
| `383cb06c` keeps the early epoch | 10.5, 11.8, 10.5 | **18.4, 18.3** | **16.8, 25.0** | 15.6, 14.6 | 13.0, 11.7 | 15.7, 16.7 |
| `b08d1e08` drops it for an owner's slow processor | 11.4 | 11.4 to 14.1 in four | **19.1** | | | |
| `51c05660` drops it for any benched owner | 10.9, 10.8 | 11.4, 13.1 | 13.1, 12.0 | 12.0, 14.3 | 13.1, **16.6** | **21.4,** 18.5 |

Only its builder has an interim segment, so the next epoch's orders name that station as the source. In the wave of 18.4 s, two jobs fetched for over 5 s, and the slow station finished the share first.
In that of 25.0, the next epoch waited for a chunk from the thin station until it failed, 12 s after the benching, although the early epoch's lost shares had been done again within 2 s.
Applying nine runs whole took under 3 s. So the early epoch is dropped, and the scenario `early-epochs-slow-owner` fails without that. The wave of 18.3 s had lost its early epoch anyway, and the machine was 90% busy.

It is kept once the next epoch has its documents. That line is a guess, and no fault was aimed at the time after it. A false suspicion also costs a burst its early epoch.
Sending the waiting jobs to the new builder would keep the gain, but was not built.

**Small calls still miss their 3 s now and then.** With `383cb06c`, one took 15.1 s beside a thin link, of which 9.7 were its upload. The thin station heard of its own benching 18 s late, and so could not have sent a boat away.
Why it was so late is not known, and `51c05660` still had a call of 8.8 s. One of 7.1 s beside a pause, and one of 10.9 beside a slow processor, both with `383cb06c` on a machine 90% busy, were not traced.

At `383cb06c`, six calls on six stations, with an idle one's link at 1 Mbit/s, took 0.8 to 2.6 s in nine bursts, and 1.8 to 1.9 in three with it killed. Those boats' links had no limit.
That build also passed campaign seed 73901, with 33 faults. No campaign was run for this change.

## Not built
- **Calls of several runs** are not sliced. A run has at most 4,096 commits.
- **Undoing one failed upload's slices,** in place of dropping the early epoch. Among a hundred real boats, one would often fail.
- **One stage of indexes for both epochs.** It would build fewer leaves twice, but gain only the documents' time, and two rows for one key would need an order.
