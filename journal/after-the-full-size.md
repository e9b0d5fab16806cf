# 250 stations after the full size

## The questions
[The full size](full-size.md) led to changes that have run only in the simulator and on one machine, where packets cost next to nothing.

1. Do 250 one-core stations now load all 200 million records, with no stall and under 700 MiB?
2. What do a burst, one with `sync FILTERS`, and one with a loss of power now take, and where does the time go?
3. Does any station still send over three times the mean when all boats ask at once?

These depend on the stations' number and data, and hardly on the boats'. So the fleet has all 250 stations, but 540 boats on six machines of eight cores, for a
quarter of the cost. It can't show what 3,750 connections cost.

The round trips are 50 ms inside sites a, c and d, and 150 inside b. Between them they are 100 (a–b, c–d), 150 (b–c), 200 (a–c), 250 (b–d) and 300 (a–d).
The earlier runs had the same range, but their pairs were not written down.

## The answers
The run was of `312688d4`. The loss of power had a take of its own, after the first take's `end`. No call of the load or of a burst failed, and no lead changed in those. It took 248 core-hours.

**The judge found no wrong answer** among 543, with 137 million records, nor in the probes' 981 queries during the loss. After each take all 790 peers had one root, with every acknowledged commit (1,401 in the end), and
`verify --ashore --all-copies` passed. The report still exits 1, for the herd's 357 failures, 119 waits in which a station had not finished its copies, and the phase that the first take left out. [It has every table.](earlier-figures/after-the-full-size.txt)

1. **They load all 200 million, and the greatest peak was 591 MiB,** where it was 1,147. No epoch failed. The rate is the same, at 212,000 a second, and once no root came for 170 s.
2. **A burst takes as long as before, and a loss of power half as long. Small calls were far slower in both.** The sequencer's core was full throughout, and the loss left one group with a single custodian.
3. **Not answered.** Ninety boats' answers filled each machine's disk, and 357 of the 540 queries failed. That was the set-up's fault.

## Where the time goes
Times are seconds from the start of the step. A triple is when half, 90% and the last had finished. [How each is measured](../tools/bench/scale/README.md#where-the-time-goes).

| | Load | Burst | With `sync FILTERS` | With a loss of power |
|---|---|---|---|---|
| **It took;** at the full size | **944;** 844 for nine tenths | **90;** 87 | **133** | **149;** 309 |
| **The limit** | **38** | **22** | **23** | **24** |
| Which is counted from | The fullest boats' machine. The stations' cores need 18 | The worst call's bytes on its link | The same | The same |
| Tidewater's CPU ashore, evenly spread; with the network and the host | 203; 514 | 17; 38 | 22; 46 | 25; 56 |
| Upload | 377 / 705 / 803 | 13 / 18 / 20 | 14 / 18 / 28 | 14 / 18 / 23 |
| Wait for the cut | 390 / 737 / 880 | 21 / 21 / 21 | 22 / 22 / 89 | 25 / 25 / 25 |
| Documents | 441 / 845 / 907 | 37 / 37 / 37 | 69 / 69 / 103 | 61 / 61 / 61 |
| Indexes and top | 485 / 907 / 940 | 68 / 68 / 68 | 103 / 103 / 115 | 119 / 119 / 119 |
| Partner, rebase and seal | 488 / 912 / 944 | 76 / 77 / 77 | 124 / 124 / 128 | 132 / 132 / 133 |
| Rest of sync, and query | 488 / 912 / 944 | 87 / 89 / 90 | 129 / 131 / 133 | 144 / 147 / 149 |
| The tail, from 90% to the last | 33 | 1 | 2 | 3 |
| Stations' jobs of documents, in the largest epoch | 102 / 108 / 113, from 80 | 30 / 33 / 37, from 22 | 57 / 63 / 68, from 24 | 42 / 49 / 61, from 32 |
| And of indexes | 151 / 155 / 161, from 115 | 56 / 62 / 67, from 34 | 84 / 91 / 101, from 40 | 89 / 97 / 118, from 61 |
| One call: typical; slowest 1% | 148; 236 | 82; 88 | 124; 131 | 139; 146 |
| One small call; at the full size | | 11; 15, against 4; 5 | 15; 18 | 61; 74, against 10; 18 |
| **Stations until the 90%, in percent:** computing for Tidewater | 22 | 19 | 16 | 17 |
| Interrupts; other processes, mostly the test's tunnel; stolen | 4; 21; 7 | 3; 14; 5 | 3; 12; 3 | 3; 13; 4 |
| Sending, with an idle core; on disk | 6; 0 | 3; 0 | 2; 0 | 2; 0 |
| Waiting | 40 | 55 | 63 | 61 |
| Of that, for others' jobs; own rows and old segments; the leads; boats | 19; 15; 2; 2 | 20; 2; 19; 13 | 28; 4; 24; 6 | 31; 2; 19; 9 |
| **The sequencer:** Tidewater; interrupts and others; stolen; waiting | 29; 47; 16; 6 | 33; 45; 17; 4 | 35; 44; 17; 3 | 33; 44; 16; 5 |
| **The last tenth of calls** waited for | Documents 48, a cut 6 | Nothing much: they ended within 1 s | Likewise, within 3 s | Likewise |
| The last tenth of stations in each stage: waited for others; other work on the machine; more rows; a slower machine; a fault | 424; 146; 57; 12; 0 | 10; 33; 4; 3; 0 | 52; 22; 26; 0; 0 | 21; 16; 6; 2; 1 |

## What stands in the way
### The sequencer's core
It was 95% busy in the burst, against 69% at the full size. Tidewater had 33% of it, against 29. Interrupts and the tunnel had 45% against 34, and the host stole 17% against 6.
The two sides' jobs took equally long, so the partner's side shows what a free lead would have done:

| In the burst, s | The partner's side | The sequencer's |
|---|---|---|
| A small epoch, from 9 s on | 0.9 to 1.9 | 3.7 to 7.6 |
| From the last job of documents to the first of indexes | 1.5 | 6.6 |
| The large epoch | 38 | 47 |

**Why its packets cost more is not known.** It sent and received fewer bytes than before, and the median station paid the same for a megabyte. An idle sequencer of 102 stations on one machine had 355 and 350 TCP segments
a second in and out with this build, and 645 and 885 with `a518bc76`, in one sample each. So we suspect its machine, whose arithmetic was as quick as any. A sequencer that answers is never replaced for that.

It also never caught up with its own copies and their checks, which took what was left of its core. Its checkpoint grew over four minutes old.

### The sequencer as a sorter
An upload is sorted for the other side by its first custodian there, **which may be the sequencer.** In the burst with filters it took 28 s over one run, while its whole side waited. The partner's side waited 0.7 s.
That is probably the load's 170 s too: jobs on that side waited up to 98 s for rows, and the sequencer served 61 pulls in 52 s each on average.

From 100 stations on, no witness is picked any more, as none builds. That came after this run, so **its gain is not measured.** On one machine, 104 stations took a burst with it, and every answer was right.

One upload of that burst also missed the cut. Its epoch ran beside the others' rebase, which took 21 s with the seal, in place of 8. The copies of the burst before were no cause: jobs waited as little for old segments as in that one.

### A group with one custodian left
The 25 stations were struck 11 s into the burst, and were back at 61 s. Three of them shared a group, which happens one time in three. The fourth custodian's core was full for nearly all of that time, and it sent 397 MB where the median sent 114.

- **Small calls waited for it.** A stand-in builds a segment in part only if the other side has two sound custodians, and otherwise fetches it whole. Two small epochs failed, and one was set aside, all for that station. The calls ended 22 s after the others were back.
- The documents took 36 s, of which 7 went in sorting nine runs again. Jobs on the sequencer's side waited up to 22 s for that station, and its own job took 29 s on the partner's.

### A station whose only fellow is a witness
Witnesses hold copies but build nothing. On the sequencer's side, one station thus had two groups to itself, and a second did after the loss. They had twice the median's rows, and ended their indexes at 40 and 47 s, where nine in ten had by 27.
[The lending](lent-custodians.md) counts a witness as a worker, and so left them.

## What each change did
No change was run by itself, and the fleets differ in their machines and groups.

| Change | At the full size | Here |
|---|---|---|
| [Bulk walks take turns, and one of a group is benched](full-size-stall.md#what-was-changed) | In the load, eleven stations were benched, seven served walks for over 26,000 s each, and an epoch failed | Four were benched, and the busiest served walks for 310 s. Whether the cause arose again can't be told |
| [New sides wait for the copies](full-size-stall.md#a-tenth-loses-power) | After the loss, the rebase and the seal took 90 s | 13 s. The rebase had 175 runs, in place of 303 |
| [Lent custodians](lent-custodians.md) | Two groups lacked a side, and three of their stations served walks for 1,600 to 2,500 s each. On that side the median job of indexes waited 25 s for old segments | Four stations were lent, which mended the one such group that had two left. Those served walks for 104 and 117 s, and the median job waited 1.7 s. The change held up the cut by 1.4 s at most |
| [Parcels go to the twin](lent-custodians.md#parcels-go-to-the-twin) | The busiest packer spent 369 s on parcels. A query took 10.7 s, and the slowest 1% 16.2 | 203 s; 10.9 and 13.6. No second epoch ran beside them here, so **no gain is shown** |

## What to try next
1. Count no witness as a worker when lending, or let witnesses other than the sequencer build.
2. Let small epochs build in part beside a lone custodian, and have the whole copies made afterwards. That leaves new nodes on one disk for longer.
3. Move the lead when its core stays full, or give it fewer packets and no share of the atlas.

[Overlapping the stages](overlapping-stages.md) would gain a tenth at most.

**Wrong guesses:** we first suspected the lending's pause of the lanes, and [the stations' new beat](idle-among-250.md), of the slow small calls, and copies of the slow burst with filters.
