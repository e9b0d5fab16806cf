# The third shore on many machines

## The questions
One machine has fast cores, and a network that costs it next to nothing. It could not show [the last collapse](large-fleet.md#one-machine-cant-show-it). So two runs on virtual machines come before the full size.

1. **On 26 stations,** the fewest that have given figures before: does [benching](benching.md) suspect healthy stations whose one core is shared with the network's tunnel? And where do a call's time and a station's CPU go there?
   The answers choose the work before the rehearsal, for a twentieth of its cost.
2. **The rehearsal, on 250:** does the new shore meet its targets on the network of the run that took 83 s, and is a slow station set aside without a collapse?

## 26 stations
One fleet at `1602e607`, with three copies, 20 million records, and 48 boats on four machines. It took 9 core-hours. All 53 answers were right, and `verify` passed. [The report](reports/26-stations-first.txt) has every step.

| | Before, in [five runs](background-copies.md#measurements) | `1602e607` |
|---|---|---|
| A lone survey call, s | 19.0 | 15.3 |
| A burst of ten: survey calls, median / worst, s | 26 to 34 / 35 to 46 | 25.1 / 27.9 and 27.1 / 36.5 |
| Its worst scattered call | 41 to 47 | 34.5 and 47.9 |
| With `sync FILTERS` | | 25.9 / 33.4 |
| The worst small call | 3.2 to 6.5 | 4.5 and 4.4 |
| Loading, records a second | 66,000 | 68,000 |

**A shore that uses much less CPU was hardly faster.** The machines showed four things that one machine had not.

- **Healthy stations were benched 18 times,** as "far slower than the others", once while they were only joining. Several lost shares that were then done again.
- **The stations waited for the network.** In 15 s of the load, Tidewater had about 14% of a core, the tunnel 21%, and the host took 9%. Half was idle, while a job pulled 400,000 rows for 12 to 21 s.
- **About 8% of segments were sent again** in those seconds, on a network that loses 0.5%.
- **Copies ran at full rate during epochs.** They give way to work that the station can see, and it can't see the tunnel's.

A second fleet, at `d6473f84`, had first fixes for these, and also tried the scenario's new phases. It took 11 core-hours. Nobody was benched falsely, a call moved 338 MB in place of 445 to 507,
and the slowest of ten took 27.5 s ([the figures](earlier-figures.md#26-stations-each-root-made-once)). We took that as a sign that 250 would do well too. It was none.

## 250 stations: the rehearsal failed
It took 44 minutes of 298 cores, or 219 core-hours. [The earlier figures](earlier-figures.md#the-first) have its table. No answer was wrong. To the two questions:

- **The targets are not met.** The slowest of 100 calls took 90 and 88 s, where the old shore took 83 and the target is 35. `make capacity` had said 61.
- **Slow stations were set aside without a collapse.** A thin link and a slow processor were both benched within 2 s of their faults. They cost the slowest call 9 s, with no replay or election.

The new runs had four copies in place of three, and their median answer was 7 to 13% larger. Neither was separated from the rest.

### Where the time goes
Seconds from the start of a burst, from the logs and each machine's own counters.

| | `2c564f2e` | `e7727294` | What the machines did, in the second |
|---|---|---|---|
| The last upload ends, and the epoch is cut | 19 | 20 | Stations are two thirds idle |
| Its orders have gone out | about 20 | 24 | The sequencer's core is full |
| The documents are built | 27 | 34 | Two shares are done again, for stations that were only busy |
| The indexes' pulls begin | 31 | 36 | Stations wait for the sequencer |
| They end | 45 | 46 | All cores are full for six seconds, 60% of it in the kernel, the tunnel and the host |
| The indexes are built | 52 | 57 | The median job ends at 50 |
| The root is published, after a rebase on the small calls | 68 | 61 | Stations are three quarters idle |
| The queries end, median / last | 72 / 90 from each call's start | 69 / 88 | **Copies fill nearly every core.** A query takes 12 s, and 4 on 26 stations |

So the work that was made cheaper, rewriting leaves and packing copies, is not what a boat waits for. Most cores are full for about six of the 61 s until the root.

### What it found
| Seen | Cause | Change |
|---|---|---|
| A third of the sequencer's CPU went in `answerKeeps` | Every station asks the witnesses which recent roots they know. Each answer also walked those roots' top trees, which the asker ignored | Only those who need the trees ask after them (bd61caeb) |
| The sequencer took copies and checked them in mid-epoch | Between two steps it counted as idle | It counts as busy while an epoch is in flight (bd61caeb) |
| 8,000 TCP segments a second at an idle sequencer | Pulses, heartbeats, pings and reports each had packets of their own | Some share one (be222502). The count did not fall |
| In the load, all jobs ended their pulls in the same second, after 47 to 92 s | They waited for one holder of rows, probably starved by overdue copies | Copies crawl while a station serves rows (6e373b9e). The load was not run again |
| One station hung for good, and was neither benched nor taken for down | A copy took the store's lock twice while a collection waited for it. The station's pulses went on | 2248cc1f, which was written two minutes before the run began. A station whose store hangs sends no pulses |
| A healthy sequencer stepped down during the loss of power | It took its own disk for slow | See [that burst's account](a-tenth-loses-power.md) |

With the first two, the sequencer's profile fell from 31.7 to 17.8 s a burst, and the time from the last job to the root from 16 s to 4. **The slowest call gained one second,** as the documents and the queries were slower.
That burst came 90 s after a restart of all stations, with cold caches and a larger atlas, and 15 stations had not finished their copies. One run can't tell those causes apart.

### Our mistakes
- **We tuned on 6 to 26 stations, where the sequencer is idle.** Nothing there could show a cost that every station puts on one.
- **We built the rehearsal from code that was minutes old,** and had not been through a campaign. Its deadlock spoilt the burst with the loss of power, and perhaps the one before.
- **We planned seven minutes for the load, and it took thirteen.** That cost us the steady load, the silent sequencer, the site cut and the herd.
- **The loss of a witness's machine during `verify --all-copies` is unexplained.** Its station had 554 MiB a few seconds before. A machine is lost if it is taken back or runs out of memory, and its files go with it.
  The station that ran the check was meanwhile so busy that it was benched as silent. [What was found since](many-segments.md) explains only that.

## The rehearsal again
The full size waits for a rehearsal that passes. These questions are left, and each needs about 250 machines, as 26 showed none of the faults above.

1. What do the changes to [the critical path](the-critical-path.md), to [copies](copies-under-load.md) and for [the loss of power](a-tenth-loses-power.md) gain there?
2. Does the fleet carry 200 calls a minute, and what do a silent sequencer, a site cut and the herd cost? None of those has been run.

Two more fleets answered them, and took 204 and 224 core-hours. **Neither passed, so the full size was not run.** No answer was wrong in either.

| | First, `e7727294` | [Second](earlier-figures.md#the-second), `63ded7ef` | [Third](earlier-figures.md#the-third), `7666d2a8` |
|---|---|---|---|
| Large epochs in the burst | 1 | 2 | 1 |
| The usual and the last job of indexes end, s | 50, 57 | 57, 79 | 38, 42 |
| The median and the slowest call, s | 69 / 88 | 81 / 93 | 48 / 57 |
| Loading, records a second | 250,000, at `2c564f2e` | 299,000 | 472,000 |

### The second was slower than the first
We had shortened the wait for a burst, by reasoning that an epoch's fixed cost was small. It is not: 40 calls took 27 s, and 100 had taken 37.
Then the first epoch's copies filled the cores on which the second was being built. A job that they starved made no pauses, so it did not count as wanting its core, and they never gave way.
One slow machine was last in 9 of 12 stages. [The stages](stages-among-hundreds.md), [the queries](from-root-to-answer.md) and [the woken sequencer](a-woken-station.md) have what was changed.

### The third gained a third
About ten changes went in together, so **what each gains by itself is not known.** The tail of the indexes fell from 22 s to 4, which is what the rules for copies and for slow machines were for.
Its machines may also have been faster. The boats' machines made the same load with 10 s of CPU a boat, against 14 in both earlier fleets, though the importer gained only 7% on one machine.
**So up to a quarter of the time that is spent computing may have gone with the machines, and not with the code.** A last burst on the same fleet took 59 / 73 s, on an atlas two thirds larger that had been through four faults.

### What bounds it
Seconds from the start of the third fleet's first burst:

| Until | What | Bound by |
|---|---|---|
| 20 | The uploads, which begin over 10 s | The boats' links |
| 27 | Documents | Round trips, and the sequencer's orders. Stations are half idle |
| 36 | Rows of the indexes, between all pairs of 244 stations | Packets. At the peak the kernel and the host have over half of each core |
| 42 | Building, and its tail | The cores |
| 44 | The rebase on the small calls | Round trips |
| 58 | Queries | Probably the boats' machines, where 20 queries share eight cores. Stations are mostly idle from 48 s on |

A call that begins first waits 12 s for the others' uploads, and 24 s for the epoch. So 35 s needs the documents to be built while the uploads run, and fewer packets for the rows. Neither is built.
Steady load is bounded by cost. At 51 s of CPU a call, and as much again for the test network, 250 cores could settle about 140 calls a minute if they never waited. They settled about 90.

### More mistakes
- **The second fleet stood idle for seven minutes,** about 35 core-hours, while we waited for another benchmark.
- **Steady load ran for two minutes, not ten.** The backlog was growing by then, and eight more would only have added to it.
- **The herd had 150 of the 540 boats,** as six machines can't decode more at once. It says little about 3,750.
- **Three copies were never run beside four on 250,** so what the fourth costs there is not known.

## With early epochs, striping and fewer packets

*This describes [a trial](trials/faster-calls.md) whose code is not in the product.*

Two questions need 250 machines again.

1. Do [early epochs](early-epochs.md) gain there? The model says that they lose 4 s, and a reckoning from the last run's logs that they gain up to 5. One fleet will take bursts with and without them in turn, and no other phase.
2. With that choice made, does the rehearsal pass?

One fleet answered both, as there was no time for a second. It took 262 core-hours. **Early epochs gain nothing there, and the rehearsal failed again, so the full size was not run.** [The figures](earlier-figures.md#250-stations-each-root-made-once).

| Burst | Early epoch, from four tenths of the edits | Edits left for the last epoch | Its documents; indexes, s | Its root, s from the start | Median / slowest call, s | CPU a call, s |
|---|---|---|---|---|---|---|
| 1 | No | 20.0 million | 7.5; 12.4 | 40.1 | 46 / 53 | 43 |
| 2 | Yes | 15.6 million | 6.2; 13.1 | 40.0 | 48 / 59 | 60 |
| 3 | No | 20.0 million | 7.4; 14.8 | 43.1 | 49 / 58 | 58 |
| 4 | Yes | 15.8 million | 6.8; 14.8 | 42.7 | 49 / 57 | 67 |

The early epoch took only 22% of the edits, and the last still touched as many segments, so it took about as long. We did not try six tenths, nor find why the share was below four. `mostEarly` stays.

**The first burst's gain, from 57 s to 53, is within what other machines could explain.** The epoch took 20 s against 22, and the slowest queries 12 s against 14.
[Fewer packets](packets-of-a-stage.md), [even sources](even-sources.md), [striping](striping.md) and [cheaper steps](cheaper-steps.md) went in together, so what each gains there is not known.
Every later burst cost a third more CPU than the first, as in the run before. Deltas that pile up on freshly loaded leaves are our guess.

### What went badly, and is not explained
- **One station's machine was lost** at the end of the fourth burst, with its logs. It may have been taken back, or have run out of memory. `verify --all-copies` could then not pass, and we should have retired it first.
- **A paused sequencer cost 48 s,** where it had cost 12. One station was already down, 24 had been restarted a minute before, and 238 had not finished their copies.
- **Under steady load no large call got its root for a minute,** and the sequencer changed once with no fault. 89 calls had no root after five minutes. In the run before, all had one after 285 s.
- **While those 25 stations were down, others logged 66 failed replays.** They may have included a whole group.

The stations' logs were not fetched, so none of these can be traced. **We can't rule out that the new code made the second and third worse.** Trains of packets act only from 100 stations on, and no fault test has them.
The next run should begin with the paused sequencer and the steady load, on a fresh fleet.

**No test is expected to fail for this,** as the bound on calls a minute shows only on hundreds of real machines.
