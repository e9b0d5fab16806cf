# Copies in the background, and replay

**Problem.** On one-core stations a burst of port calls is bound by CPU, and moving bytes takes most of it. Two thirds of those bytes were copies of new segments,
made while boats waited. A third of all bytes moved only because a segment had split, and the new part belonged to other custodians.
Both can be made again from the commits, so no boat needs to wait for them.

**What was built** is in [docs/protocol.md](../docs/protocol.md#copies-and-replay). In short, a segment is built where its old version is, and the root is returned at once.
Custodians fetch their copies afterwards. If a builder is lost first, its segments are made again and must have the published hashes.

## Choices
Unless a row has figures, it was reasoned and not built.

| Question | Chosen | Passed over, and why |
|---|---|---|
| How many copies on the boat's path? | None | One, or two. See the measurements |
| Who starts a copy? | The custodian. It names the old segments that it has, and the source works out the difference | The builder, from a queue of what it wrote. The queue dies with the process, so custodians must be able to fetch anyway, and must guess how long to wait for it. Fetching works after any restart and from any holder, and a job that is behind uses it too. It costs the source a second reading and compression for each custodian |
| Who builds a segment that splits off? | A station that has the old one, unless the new rows outweigh it | Placing by coarser anchors, so that fewer splits change group. Each then moves more, and the bytes are the same on average |
| How does a reader find it? | Builders' names go out with the root, four bytes a segment | A fixed owner for each segment. It needs no hints, but can't even out the work or stay with a split |
| What does a replay start from? | Any older root, and the commits between the two | Keeping epochs and their rows on disk. A root depends only on its commits, so that would be a second record of the same thing, which collection and retirement would have to spare |
| Who replays? | All stations, as an ordinary epoch | The custodian alone. A segment of an index needs the rows of every document that the epoch edited, which is minutes of one core |
| Is one way to recover enough? | No. A published epoch stays in flight until it is copied, and redoes only a lost builder's share | Replay for everything. It must derive all rows again, and can't remake an unpublished root from which the next epoch has started |
| What bounds the lag? | Copies stop giving way after 30 s, and no large epoch is cut while the median station lags by a minute | Going by the slowest station, which would let one full disk stop all calls |

What went: shipping with its queues and stand-ins, the second report of each job, the repair pass's guess at what was on its way, and
[sending only the latest edits](station-bytes.md), which needed both versions of a leaf in memory.

## Measurements
All are on virtual machines of one core, in four sites 50 to 300 ms apart, with 0.5% loss and 1,500-byte packets. Two fleets of 26 stations with 20 million records ran side by side.
A run is two bursts of ten large calls, a minute apart, with ten small calls among them. Times are the median and the slowest, in seconds. CPU and bytes are of the mean station.
The judge found all 257 answers right.

| Run | Copies | Survey calls | Scattered calls | Small calls | CPU, s | Sent, MB |
|---|---|---|---|---|---|---|
| 1 | Two on the path, `a6994b8` | 49.0, 53.1 | 49.6, 50.6 | 3.3, 10.1 | 28.9 | 304 |
| 1 | None, `bb1ca55` | 34.3, 41.6 | 37.2, 42.3 | 2.9, 3.7 | 26.8 + 1.2 | 314 + 27 |
| 2 | Two on the path | 52.5, 67.5 | 54.8, 66.7 | 3.7, 6.1 | 31.1 | 299 |
| 2 | None, with [less CPU](station-cpu.md) | 30.8, 43.3 | 36.8, 40.8 | 3.0, 4.4 | 28.0 + 1.1 | 317 + 23 |

The figures after a plus are of the four seconds after the last call. Copies were still being made then, so those totals are too low.
A lone survey call took 19.0 s in place of 26.5.
**One copy on the path** was built and measured [earlier](third-copy.md), in `d2ac517`, and gained nothing on two. It was not run again beside this design.

**The price.**
- **Loading is slower:** 304 s and 57 more for the copies, against 280 s. A load leaves no idle time to put work off to, and there is more of it: 18% more bytes were sent.
  Stations also held 14% more afterwards, since a builder that is no custodian keeps its copy until it collects. After that run, building elsewhere than on a custodian was given a cost.
- **Serving copies takes a quarter of a station's CPU,** as much as building. In a profile of run 2, building took 25%, serving copies 25%, storing them 10% and checking them 14%.
- **Losing a station costs more.** See [the simulator's figures](simulator.md) and [the checker's](promise-checker.md).

## Thirty minutes of calls
The runs above have two bursts. With 30, on 26 such stations at `ae81499`, **the backlog and the lag both grew**: from no call without a root at a minute's end to 30,
and from a lag of 49 s to 118. All 348 answers were right. [Another page](earlier-figures.md#ten-calls-a-minute-for-30-minutes) has the figures. It is one run, and no profile of the CPU was taken, so the cause is not proved.

- **There was little slack to begin with.** The machines were idle for 35% of the first five minutes, and 22 to 30% after that. A station's CPU stayed at 19 to 22 s a minute, and it sent 180 to 210 MB.
- **Work was also put off past the end.** The mean station used 664 s of CPU during the calls, and 220 s in the six minutes after them. Most of that came after the copies were made, and is probably their checks.
- **The same calls touch more segments as the atlas grows.** An epoch of 2 million edits changed 6,060 in the twelfth minute, and 8,944 at the end.
- **From the 16th minute the stage of the indexes often took 56 to 130 s,** where it had taken 10 to 23. That is also when the lag stayed over a minute. In three epochs the median builder
  had its rows within 15 s and built in 4, and the last ended 41 to 76 s after it. In four others the median builder waited 70 to 103 s for its rows.
  The last builder was the same station in 7 of the last 17 large stages. One stage has 46 builds for 25 builders, though no epoch was counted as failed.
- Stations warned seven times of `no recipes from a custodian`, and of nothing else.

**One saturated station set the pace.** From about the 24th minute to the 30th, the station that was most often last had no idle time at all, while another that we sampled was idle for a third of it.
It sent about half as much again, and had 320 to 390 segments of each stage of the indexes where the other had 220 to 300. Two things keep such a station behind, going by the code:

- Jobs are shared out by rows, and nothing tells the sequencer that a station is short of time. Serving the copies of what it builds is not counted either.
- Once copies are 30 s old they stop giving way, and then they starve the jobs. A job yields its core after each leaf, so that small calls get through, and a copy yields only when it is preempted.
  That station took 68 s to build 15,000 rows, at a time when it was sending 5 MB a second.

Letting jobs go first would only move the wait to its copies, as it has no time to spare. The next thing to try is to give less to a station that was last in the stage before. That was not built.

The run has a flaw. Survey calls ran out of records to correct in the tenth minute, just before the backlog began, and only added records from then on.
A better one would spread the corrections over all the bursts. It would also read each root's markers during the calls, so that a short retention could be tried.

## Wrong guesses
- **That a burst leaves enough of each minute for its copies.** It did for ten minutes. See above.
- **That putting copies off only moves work.** We concluded that from [the third copy](third-copy.md). It does only move it, but a burst leaves half of each minute idle, and a job no longer waits for the slower of its link and its partner.
- **That copies could always give way for 30 s.** A custodian learns that a segment is lost by trying to copy it. So calls that waited for a lost segment kept the copier from finding out. It now sees first to builders that are down.
- **That a custodian knows a good base for a replay.** It knows only its own share. The sequencer now checks the base too, and falls back on the stations' checkpoints.
- **That a small epoch should wait a few seconds for a late segment.** Halving multiplied that by the number of calls.
- **That slow jobs were waiting for `fsync`.** It took 2 ms in the median and 22 at most. The slowest jobs were reading up to 420 MB of packs that no longer fitted in memory, or had lost a sixth of their core to the host.
  Slow pulls were [BBR's doing](transport.md#between-stations-bbr-forgets-its-rate).

## Not done
- A segment that was built once has no second opinion. The sums check what went in and out of it, but no sample is recomputed elsewhere.
- Every root is copied. Copying only some, and replaying the others when they are asked for, would save more.
- The smaller side of a split does not copy before it answers. Its commits are on two disks as always, and it can replay.
