# Work that got a call nowhere renewed its timeout

Covers `other-replays-hide-a-stuck-lane` (seed 67018), `lagging-stations-hang-large-sync`, and the station's part in `calls-outlive-their-timeout`.

**How it showed.** A `sync` outlived its timeout by a minute while old roots were replayed, and for ever while most stations had full disks. Among fresh faults it did so by ten seconds or more.

**Cause.** A station said `Working` each second unless it knew a reason not to. The sequencer gave it no reason while any replay moved, or while it held the large lane back for stations that lagged.

**Fix.** `Working` now needs evidence. The sequencer says which lanes have moved (`sequencer/progress.go`), and the station passes that on to the calls in them.

- A replay counts only if it may be of use: its root is the tip, an epoch's base or still being copied, or it makes a segment that a job lacks. That also decides how long a large epoch or a rebase waits.
- The minute of doubt is gone. It was ended by any other replay's success, and held against replays that were getting further than the one that failed. Something must take its place, as stations
  ask for a hopeless replay again and again: a replay counts once it has worked twice as long as those that came to nothing.
- Stations that lag say when they have fetched more. If none does, the lane is stuck, and its calls are told why. A station that can't write no longer counts as lagging.
- A call that has been returned twice is not renewed by the same work a third time.

**Tests.** The scenarios `other-replays`, `useful-replays`, `lagging` and `progress` in `sequencer`, `progress` in `intake`, and `TestAStationDoesNotSayWorkingWhileNothingMoves`.
Three scenarios pinned the old rule. `doubted-replay` became `useful-replays`. In `stuck` and `vain-replays`, a replay of an unrelated root counted; they now show that it doesn't, and that one of the head does.

**Cost.** A job that moves reports every 0.4 s in place of 2, and each station with calls gets up to three more small messages a second. `Up` and `Down` have a new field each.
A `--timeout` that is shorter than a failover, about 10 s, now ends during one, where signs of life used to carry it through. The commits still settle.
While the sequencer plans, it counts as moving even if it is waiting for data. That wait has its own limit of 5 s, or 20 in a fleet of 100.

**Found on the way.** The new messages shifted the simulator's chances, and `TestWhatALostSequencerCosts` met a delay of 8.2 s, where it allows 8. When the sequencer lost its link to one station,
it gave that one's small shares to itself, as the nearest, although it was the only custodian that could not fetch their old segments. It now prefers another. Over 70 moments
for each of two links, the worst delays were 7.4 and 9.5 s at `d609c87`, and are 7.1 and 5.4 s.
Two more such delays, of 8.2 and 8.5 s, came when the sequencer was cut off. A station dropped its request for a replay while it relayed for a moment through one that had yet to notice the loss; it now
keeps it for 2 s. And a small epoch failed for want of a segment that a replay had just made; it now waits as it does after a published epoch has made one again.

## Attempts to break it
These used six real stations. Nothing was cut off in the first three.

- All on one core, with `--timeout 3s`: three calls of 400,000 records at once, which took up to 27 s, and a `recompute` of 600,000.
- With the default timeout, around a large call: the sequencer killed, the sequencer paused, the first two stations paused, and the last two.
- 300 ms each way between stations, with `--timeout 8s`.
- Three to five stations killed or paused. Calls with timeouts of 3 and 6 s exited 3 within 0.6 s of their timeout, except the first after a pause, which took up to 5 s more. Its shares are given out again once the pause is noticed.
  That was seen again in 1 of 20 fleets: 10.9 s for `6s`, which is 4.5 s to notice the pause and then the timeout. A job says that it has moved only when it gets data or builds,
  so by the code the stand-ins had done work for that call which nobody had done before. That is progress, and rightly renews the timeout. It has not been traced.

**Calls on slow links were cut off,** which they were not at `d609c87`. At 60 kB/s between stations, and `--timeout 4s`, a `sync` of 20,000 records exited 3. A small epoch's rows travel inside
its offers, orders and results, and a message counted only once it was whole. Now a long message that is still arriving counts, in those streams and in a job's pulls and copies.
The relay of an upload to a second station had never counted, so a `sync` of 60,000 failed in both builds. Its taker now sends pulses. Both calls now end well, after 25 to 40 s.
The tests are in `internal/attack/slowlink_test.go`, and the scenario `slow-link`. `Up` has a new field. A message that took over 8 s [ended its stream](a-long-message-ends-its-stream.md).

**A replay that came to nothing counted against others for ten minutes,** where the old doubt lasted one, and each replay that found nothing to do renewed that. It now counts only against
those that begin within a minute (`vain-replays-forgotten`).

Epochs that keep failing [counted too](halving-counts-as-progress.md). Seeds 2000001 to 2003000 had no violation before these changes.

## One failed replay still put all others in doubt
For a minute, any replay had to work twice as long as one that had failed before it counted. So large calls could time out while a sound replay made their segments, and a hostile station could bring that about by asking for a hopeless one.

Only a repeat is doubted now, since work that was done before is no progress. A replay's jobs count at once unless one that failed was making one of the same segments from the same base.
Its planning comes before that is known, and may be only a wait for commits that are lost. That is doubted if every station that asks for it has asked in vain, so no station can put another's request in doubt.
The test is the scenario `others-vain-replays` in `sequencer`; the older scenarios are unchanged.

**Cost.** Where commits are lost for good, the first try from each base counts, and the first plan for each station. A true repeat that is going to succeed still counts late.
