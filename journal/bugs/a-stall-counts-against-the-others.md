# A station that stood still took the others for dead

**How it showed.** `TestANewSequencerFinishesALargeEpoch…` and `TestACollectionSparesTheCheckpoint` [failed on a busy machine](tests-fail-on-a-busy-machine.md), as stations missed pings.
With their process stopped for 5.5 to 9 s at a time, and running for about 4 s between, three of ten runs failed. Work was done twice, and no answer was wrong.

**Cause.** A station measured the others' silence by the clock, also over a time in which it had stood still itself. On waking, its timers fired before it had read what was waiting.
It took every station that it was pinging for down, hung up on the sequencer, and broke off the copies that it was waiting for.

**Fix.** Such a stall counts as one second at most: in a ping and in a copy (`peers.Watch`), and in the time of the shore's state machines (`driver.now`). The witnesses' clock, and callers' timeouts, are as they were.

| Runs of those two tests, stopped like that | Failed | Pings that ran out of time |
|---|---|---|
| Before | 3 of 10 | 92 |
| With pings and the machines mended | 6 of 20 | 0 |
| With copies too | 1 of 40 | 0 in the first 20 |

Five of those six were the checkpoint's test, which depends on copies that wait. They had broken off, and the segments were fetched by walks. So the checkpoint rightly moved on, or their builder,
which was not their custodian, rightly dropped them. With the copies let through on purpose, the test failed in both ways, and the dropped segment had three copies.
The sixth is not mended: an epoch's fetch has 5 s by the clock, and that epoch was cut anew. The one failure since was also of an epoch that was cut anew, after stalls during a replay.

**Tests.** `TestAStationThatStoodStillDoesNotTakeAnotherForDown` in `peers`, and `TestStationsThatStoodStillKeepTheirSequencer`. Both stop their own process, and fail without the fix.
The copy's use of the watch has no test of its own.

**Cost.** A station that stands still takes that much longer to find out that another is really down. The lag of the checkpoint, as a sequencer reports it, leaves out its stalls. No format changes.

## What goes by the shortened time
Only `shore.Machine.Step` is given it, and no message carries a reading of it. Every comparison with it in those machines was read. None is a lease: two sequencers can waste work, but can't disagree.

| It decides | So after a long pause |
|---|---|
| When a sequencer, an owner or a stream has fallen silent; when to dial, retry, hand back the lead or stop passing a station over; when a call is told that it waits or moves | These come later. A paused sequencer learns from its broken streams that it was replaced |
| How long a call waits for a fresh vote before it takes a stale answer, and whether a root is still spreading | It waits longer. `Fresh` and `Safe` are the tally's, of a vote that began after the call was due |
| How long the sequencer keeps epochs that are not copied yet, and the lag that it reports | It keeps them longer, and lets a large epoch in although the copies may be older than it thinks. The checkpoint moves only on stations' word |
| Whether a check of the disk is late | One more heartbeat may be sent |

| Rests on elapsed time for safety | Its clock, which has not changed |
|---|---|
| Caught up, a witness's lives, its memo, and a jump of the clock | `stepWitness` and `Memo` read the system's |
| Retention, the grace of chunks, and the work that a collection spares | `atlas`, `chunk` and `custody` read the system's |
| "Heard from lately", and how long a failure counts | `link`, `Health` and `custody` read the system's |

`peers.Watch` only ends a ping or a copy later. That a station is not taken for down counts for no majority, which takes its answer.

## Attempts to break it
On real processes, the checker's seed 81001 with 20 pauses passed, as did the drills `one-silent`, `timeouts`, `builder-away` and `full-sequencer`. `TestAStationThatDoesNotAnswerIsTakenForDown` shows that a silent station still is.
The simulator doesn't run the driver, so a pause there still moves the machines' time by its whole length.

A second attempt used real fleets of three, four and five, with three boats and two stations calling all the while. The sequencer was paused for over 20 s, and again for 15 s to wake cut off with one boat. Most stations, and then all,
were paused for 20 s, and woke one by one. And the sequencer was paused while the others ran for only 0.2 s in every 1.8. Each of 2,335 fresh roots held all that earlier fresh calls had returned.
A paused sequencer was replaced in 7 s, where the build before took 6.3 s. With the others stalling it took 19 s, against 20. A disk that hangs was not tried: it stops the ticks, as it did before.
