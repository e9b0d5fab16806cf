# Overload and speed, as one design

## The questions for real machines
One machine has no cost for a packet, and its stations don't slow each other, so three models and trials there have misled us. On 100 one-core stations, the fewest that count as a large fleet:

1. Where do a burst's seconds go at `140bbd08`, by the stations' logs and profiles?
2. What does each change gain by itself: the cut, the shares, fewer packets, smaller rows, copies that yield, and the query?
3. With all of them, do roots come evenly at twice the capacity, and what do a loss of power and a cut site add?

And on 250: does the load of 200 million records go without a stall, and how long is the slowest of 100 calls?

## The answers
**Overload no longer stalls the fleet or fills a station's memory. A burst is about a tenth quicker, and misses its targets.** The last runs are of `a72d3620`, but the cut site and the overload had earlier builds of the same day.
The judge found no wrong answer in the last runs: 360 answers on 250 stations, and 589 on 100. After each, all peers had one root with every acknowledged commit, and `verify --ashore --all-copies` passed.

| Speed | Before this work | `140bbd08`, on the same fleet | Now | Target |
|---|---|---|---|---|
| 250 stations: the slowest of 100 calls, s | 85 to 89 | 73 | 63 | 55: **missed** |
| With `sync FILTERS` | 131 | | 67 | Less than without: **missed**. Among 100 it is met, at 48 |
| Its slowest small call | 5 to 15 | 5.9 | 6.0 | 3.5: **missed** |
| 100 stations: the slowest of 40 | 58 | 56.0, 56.1 | 52.0, 50.9 | 40: **missed** |
| Calls that those settle in a minute | 32 | | 44, with a loss of power. 50 in the three cycles after it | 48: **missed** over the whole run |
| One machine: the slowest call; stations' CPU, s | 23.8 to 25.9; 166 to 209 | | 22.9 to 23.3; 148 to 157 | No worse: met |

So most of the way from 87 s to 63 is not this work: the old code took 73 on these machines. The first column is of other days and machines.

| Overload | Before | Now | Target |
|---|---|---|---|
| The longest time between roots in the load on 250, s | 170 to 240 | 112, and the median is 68 | Twice the median: met |
| The same among 100, at 96 calls a minute, with a tenth killed meanwhile | 144, with no fault | 108, and the median is 77 | Met, but calls came for five minutes, and not ten |
| Calls settled then, against the best rate below it | | Not measured. 44 a minute, and an earlier build settled 42 of 64 | 0.9 |
| Sound stations benched: among 100; among 250 | 2; 11 | 0; 4 | None: **missed** |
| The longest lag of copies, sampled each minute, s | 247, and epochs were let go uncopied | 120; 57 | No epoch let go. That was not counted |
| A station's memory, MiB | 1,131 to 1,147 | 652 | 700: met |
| Added by a tenth that lose power: among 100; among 250, s | 17; 214 | 32; 25 | 10; 20: **missed** |
| Added by a cut site: elsewhere; there, from the heal | 69; 118 | 15; 50 | 20; a burst's time: met |

The 32 s are no loss against the 17. These ten stations leave two groups with one custodian, and `140bbd08` took 83 s with them, as this build takes 84.

## The method
The links are those of [the manual](../docs/scale.md). 100 stations had 40 million records and 320 boats, and 250 had 200 million and 512. Each atlas was loaded once and its disks were saved, so that a trial began from the same
bytes, with the same calls. The first trials, and the last run on 250, loaded their own. `140bbd08` stands for `30dd7ed6`, which can't open its folders and [costs the same](what-a-job-costs.md).
Both fleets ran at once from the first steady load on. A loss of power killed the processes, and did not drop unsynced writes. All of it took 758 core-hours.

In the overload, 109 of 469 calls found too few records to correct and added more instead, which may be cheaper. [Its report](reports/100-stations-overload.txt) and [that of the 250](reports/250-stations-512-boats.txt) have every table.

## Where the time goes
This is the last burst on 250. From the first call's start to the last one's end it took 70.6 s. **The limit is 22.6,** which the worst boat's bytes need on its link. The stations' own work, evenly spread, is 14 s, and 34 with the kernel, the test network and the host.

| Phase | Finished by half / 90% / the last, s | One call: typical / slowest 1% |
|---|---|---|
| Upload | 13.6 / 17.7 / 20.6 | 8.4 / 12.5 |
| The wait for the cut | 20.7 for all | 7.1 / 12.6 |
| Documents, by jobs | 26.3 / 27.5 / 30.3 | 8.0 |
| Indexes, by jobs | 43.0 / 46.2 / 49.6 | 16.7 |
| The other side, the rebase and the seal | 53.8 / 54.2 / 54.5 | 8.3 / 9.0 |
| Query | 60.3 / 62.3 / 70.6 | 6.3 / 10.0 |
| **The whole call** | 60.3 / 62.3 / 70.6 | 55.4 / 62.4 |

| Until 90% had ended, % | Tidewater | Kernel, test network and host | Sending | On disk | Waiting | For |
|---|---|---|---|---|---|---|
| Stations | 19 | 25 | 4 | 0 | 51 | The leads 20, other stations' jobs 16, boats 12, rows 2 |
| The sequencer | 20 | 32 | 6 | 0 | 42 | Jobs 21, the leads 11, boats 10 |
| Boats in a call | 9 | 13 | 20 | 0 | 58 | Indexes 25, the seal 12, documents 12, the cut 5 |

The last ten calls began later (3), were slow in their query (5), or waited longer for the cut (2). The very last had a query of 17 s, which we did not trace. Of the last 25 jobs of documents, 14 had more work, and of the indexes', 18 got their orders late.

## Every burst
Each is one run. Builds in between have all that was merged by then, so **only the rows marked with a star are one change's own gain.** The other entries have what was measured by itself, mostly on one machine or in the model.

| 100 stations | The slowest call, s | Kept? |
|---|---|---|
| `140bbd08`: on a fresh atlas; after more bursts | 53.6; 56.5 | |
| * [Three epochs, the first cut after 3 s](cutting-a-burst.md), against the 53.6 | 56.7, with half as much CPU again | No |
| * `sync FILTERS`, against the 56.5 | 54.2 | |
| `140bbd08`, on the saved atlas | 56.0, 56.1 | |
| Two epochs, with cheaper copies and [queries](parcels-as-they-are-ready.md) | 53.6 | The cut, no |
| The same, with one epoch for all but two calls | 55.1 | Yes |
| And [even sources of documents](sources-of-documents.md), and even sides | 51.3 | Yes |
| `a72d3620` | 52.0, 50.9 | |

| 250 stations | The slowest call, s | Kept? |
|---|---|---|
| `140bbd08` | 72.7 | |
| The first changes together | 70.3 | Yes |
| Later ones, and rows in whole blocks of 1 MiB | 66.5 | The blocks, no. They gained under 0.5 s of a stage |
| And even sides | 65.5 | Yes |
| Without the large blocks | 64.8 | |
| `a72d3620`, on a fresh load | 62.9 | |

The load of 200 million took 611 s with an early build and 614 with the last, against 945 on another day. `140bbd08` did not load this fleet. On 100 stations it took 211 s and the new build 209, so **the gain may be the machines'.**
[A denser codec for rows](rows-by-guides.md) cost what it saved, and [building in part beside a lone custodian](one-budget.md#on-real-machines) made a loss of power cost 63 to 67 s. Both were taken back.

## The design
| Rule | Entry |
|---|---|
| A burst is one epoch. Under overload, full epochs and their copies take turns, and calls wait for the cut | [Cutting a burst](cutting-a-burst.md) |
| Copies never overtake a large epoch's rows | [Copies come last](copies-come-last.md) |
| Sources queue by the age of the work, and askers wait or back off | [Busy is an answer](busy-is-an-answer.md) |
| Work that is done again comes from one budget, and slowness fails no epoch | [One budget](one-budget.md) |
| All that a peer holds in memory draws on one budget | [One budget of memory](one-budget-of-memory.md) |

We had expected more overlap to be the cure, and it lost each time. We had also expected the rules to shrink the code. The durations went from 98 to 99 in the packages that we counted, and the product grew by about 3,000 lines, with the other fixes.

## What stands in the way
1. **Nothing can be sealed before the last upload ends, at 20 s, and earlier cuts cost more than they gain.** Half the calls are two thirds of the work, as each epoch rewrites most of the species index.
2. **A byte costs 65 ns at each end,** [as with bare TCP](what-a-packet-costs.md). Rows for the indexes take 8 s to arrive, on full cores. Only fewer rows would help: every index holds whole records, and both sides make each.
3. **The root waits for the last job of the slower side,** 6.6 s after the median, and then 4 s for the rebase and the seal. The late machine is mostly another each time, and [a reserve](cutting-a-burst.md#the-tail-of-a-stage) gained 1.2 s in the model.
4. **The query takes 6 s,** and among 250 [the cores of its packers and its boats are full](parcels-as-they-are-ready.md#on-250-stations-it-gains-next-to-nothing).
5. **In a loss of power, a group's last custodian is the hot spot** for all who need its segments.

Next we would refer boats to the builders of new segments, send the orders for the indexes sooner, and have a lone custodian make a lost share again itself.

**No test is expected to fail for this,** as the missed targets show only on hundreds of real machines.
