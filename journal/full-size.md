# The full size

## The questions
1. With 3,750 boats connected over delayed links, do the root, the top nodes, the witnesses or the leads become hot spots? One machine could serve only 500, with no delay.
2. Do 250 stations now come through the load and a burst, and where does the time go?

## The answers
The run was of `a518bc76`, and took 802 core-hours with its start. [The manual](../docs/scale.md#the-full-size) has its command and results, and [the report](../docs/scale/full-size.txt) every table.
That commit had passed the same phases on one machine, and a crowd of 250 stations and 3,750 boats with faults. The stations' logs were copied while the first burst was being prepared.

1. **In a burst, none of them is a hot spot. In the herd, the sequencer is nearly full and the witnesses fail requests, but the time goes in the query, whose bytes a few other stations send.** [Below](#hot-spots).
2. **They come through, with three syncs of the load repeated, no wrong answer and no sequencer deposed.** But the load was cut short at 180 million records, and a burst takes four times its limit.

## Where the time goes
Times are seconds from the start of the step. A triple is when half, 90% and the last had finished. [How each is measured](../tools/bench/scale/README.md#where-the-time-goes).

| | Load | Burst | Herd | Burst with a loss of power |
|---|---|---|---|---|
| Calls | 3,380 | 100 | 3,750 | 100 |
| **It took** | **844** | **87** | **127** | **309** |
| **The limit** | **16** | **21** | **15** | **22** |
| Which is counted from | 180 million edits at 22.5 µs, on 250 cores | The worst call's bytes on its link, from when it was due | 91 GB over 250 links of 200 Mbit/s | As the burst |
| Tidewater's CPU ashore, evenly spread; with the network and the host | 216; 526 | 20; 42 | 10; 47 | 51; 115 |
| Upload | 208 / 477 / 533 | 14 / 18 / 24 | | 14 / 20 / 31 |
| Wait for the cut | 235 / 744 / 789 | 19 / 19 / 52 | | 24 / 24 / 126 |
| Documents | 260 / 764 / 814 | 35 / 35 / 62 | | 63 / 63 / 138 |
| Indexes and top | 335 / 789 / 836 | 62 / 62 / 78 | | 126 / 126 / 159 |
| Partner, rebase and seal | 339 / 791 / 842 | 68 / 69 / 79 | | 216 / 217 / 303 |
| Rest of sync | 339 / 791 / 844 | 68 / 69 / 79 | 2 / 3 / 17 | 216 / 217 / 303 |
| Query | | 79 / 83 / 87 | 68 / 88 / 127 | 233 / 240 / 309 |
| The tail, from 90% to the last | 53 | 4 | 39 | 69 |
| Stations' jobs of documents, in the largest epoch; in the load, its fourth | 194 / 201 / 210, from 174 | 30 / 33 / 37, from 21 | | 42 / 55 / 63, from 30 |
| And of indexes | 234 / 238 / 255, from 198 | 54 / 58 / 63, from 36 | | 94 / 115 / 126, from 65 |
| One call: typical; slowest 1% | 128; 372 | 75; 83 | 68; 115 | 228; 250 |
| One small call | | 4.3; 5.2 | | 10.3; 18.4 |
| **Stations until the 90%, in percent:** computing for Tidewater | 25 | 24 | 10 | 18 |
| Interrupts; other processes, mostly the test's tunnel; stolen | 5; 23; 9 | 4; 15; 6 | 7; 22; 9 | 3; 14; 4 |
| Sending, with an idle core; on disk | 6; 0 | 3; 1 | 4; 0 | 4; 0 |
| Waiting | 32 | 47 | 49 | 56 |
| Of that, for others' jobs; own rows and old segments; the leads; boats | 16; 13; 1; 0 | 22; 6; 10; 9 | 0; 0; 0; 49 | 38; 6; 10; 2 |
| **Boats' machines in a call:** Tidewater; other CPU; sending; on disk; waiting | 4; 2; 2; 0; 93 | 5; 7; 9; 0; 79 | 33; 27; 6; 0; 34 | 3; 3; 3; 0; 90 |
| **The last tenth of calls** | Of the 338 slowest, 336 waited for a cut | 4 missed the first cut, 5 waited in their query, and 1 had more results | 372 of 375 waited in their query, with a core to spare | 8 waited in their query, 1 in its upload, and 1 missed the first cut |
| The last tenth of stations in each stage: waited for others; other work on the machine; more rows; a slower machine; a fault | 312; 198; 51; 12; 0 | 20; 44; 34; 2; 0 | | 65; 7; 4; 0; 20 |

- **The limits are low.** Each is one resource's bound, as if all else overlapped. The load's leaves out packing leaves, making copies and all packets.
- "Other work on the machine" is what is left when a station held itself up with neither more rows nor a slower loop. It may be serving rows, copying or a busy host: they were not told apart.
- The machines' loops took 0.69 to 1.46 times the median, and seldom explain a tail.

### What stands in the way
| Step | What | The measurement |
|---|---|---|
| Burst | **Stages that wait for their last job.** Nothing is built until the cut at 19 s, and no index before the last document | Stations wait for 47% of the time. The median one has its documents 7 s before the last, and its indexes 9 s |
| Burst, load | **Packets.** The test's network costs a station more than Tidewater does | 25% against 24%, and 37% against 25%. A job of indexes pulls for 11 s and then builds for 5 |
| Load | **A few stations are swamped.** Seven epochs of 20 million edits took about 65 s each, or 310,000 a second. Then no root came from 454 to 707 s | Eleven stations were benched, four published epochs were let go, and one epoch failed. One station failed 1,449 of 1,776 `walk.bulk`, where the median served 125. Eleven passed 700 MiB. What began it is not traced |
| Herd | **Few stations send most,** and the boats' one core is shared by five | The busiest sent 1,729 MB, the fifth 1,269 and the median 335. The busiest senders were busy for 94 to 119 s, and the median for 43. A boats' machine needs 27 s for Tidewater alone |
| Power | **Old segments, and then the rebase** | The slowest 1% of jobs waited 25 s for old segments of documents, and 45 s for those of indexes. The rebase on 303 small runs took the sequencer's side 31 s, and the partner's 80. The call that missed the cut waited for a restarted station that pulled for 124 s |

### Hot spots
| The median station; the sequencer; the partner | Load | Burst | Herd |
|---|---|---|---|
| Tidewater's CPU, s | 217; 239; 243 | 20; 26; 18 | 9; 35; 14 |
| Its machine busy, s | 526; 649; 606 | 41; 60; 44 | 43; 111; 50 |
| Sent, MB | 1,889; 741; 1,271 | 99; 93; 86 | 335; 127; 231 |

- In the herd the witnesses served 25,000 `redeem`, and 29% of those failed or were cut off. Still, 90% of the boats had their fresh root within 3 s.
  That is 4,200 questions to all six, or about one for each boat. **Which requests caused them is not recorded.** The likeliest are the 3,822 `locate` and 4,347 `runs`, which a boat can't make on its proof of joining.
- **Some of the sequencer's load in the herd is the measurement's.** The scenario reads each station's metrics every 5 s, and `all_copies` among them asks the sequencer for a roll call.
  It was asked 4,071 times, and so called the roll of 249 stations 237 times. That is all 63,081 `roll`, and at least a fifth of its profile. Any monitor would cause the same.
- Each join makes about five requests of every witness. The scenario therefore paces the boats, at 40 a second, and the founder's machine was still 73% busy. 3,750 at once were not tried.
- The top nodes have no count of their own. The sequencer served 112 `walk.bulk` in the burst, and three in the herd.

**Wrong guesses:** we expected the fresh syncs to bound the herd, and they took 2 s of its 68. The report first took a call's epoch to be the last before its answer, which hid the rebase in the wait for the cut.

## Before it: 100 stations
[The last fleet of 250](two-sides-on-250.md) collapsed, and the full size can be run only once. One machine has no tunnel to pay for, and can't hold 400,000 records for each of 100 stations. So a fleet of 100
on separate machines, the fewest that count as large, came first. It asked:

1. Who asks one group for the same thing during a burst?
2. Why does a job pull its rows for 20 s?
3. Do the new rules for deposing and benching hold under a real load?

It had the links of [the other runs](../docs/scale.md), 40 million records and 180 boats on three machines, and took 79 core-hours. The judge found no wrong answer. It had no `end` phase.

- **The first question was answered on one machine:** [new keys that fall in one gap](one-gap.md). No group was crowded here, even before the fix.
- **Pulls end when the busiest source has.** Its core is full, two thirds of it in the kernel, the tunnel and the host, while the median station idles half of the time. TCP was not the bound. [The counts](rows-on-real-machines.md).
- **The third was not answered.** The only load ran on the old rules, at 107,000 records a second, and its queue was too short to depose anyone.

Each row is one burst, with 10 small calls, after a restart of all stations but the first. The atlas grew from row to row.

| Build | Large calls | Epochs | The last root, s from the start | Indexes' jobs: half / 90% / last, s | Median / slowest call, s |
|---|---|---|---|---|---|
| `d72fd089` | 60 | 2 | 79 | 19 / 23 / 35 | 87 / 103 |
| A segment's last builder builds it whole | 40 | 2 | 74 | 19 / 24 / 36 | 73 / 83 |
| And one epoch for the burst, even sources, a spared partner, copies from both sides | 40 | 1 | 64 | 17 / 20 / 30 | 69 / 77 |
| And gaps, with another sequencer and partner | 40 | 1 | 52 | 15 / 19 / 21 | 57 / 82 |
| The same, with `sync FILTERS` and no restart | 40 | 1 | 62 | 17 / 20 / 24 | 61 / 73 |

The last two rows are one build, so **10 s of any difference may be chance.** Only the first change was seen by itself. The slowest calls are those with the largest answers.

### What it found
| Seen | Cause | Change |
|---|---|---|
| An epoch was built at 49 s, and its calls had their root at 77 | In the rebase, both sides took a segment's last builder for a stand-in that has only a part. So custodians fetched every such segment before the seal, from the stations that the next epoch was waiting for | The last builder builds it whole. The rebase and the seal then took 5 s, and 2 to 3 later |
| The partner's side was 3 to 13 s behind at every stage | The partner had one of the largest shares, and its side learned no station's speed | [It is spared](busy-is-not-slow.md) |
| That same station was last in all four stages of one burst, and in the next one's indexes | Its pulse rated it fast, as that times arithmetic and not the kernel | A pulse never raises a share. That came after these runs |
| Half of the stations served no copies, and the others up to 1.1 GB | Hints name only the sequencer's builders | Both sides serve them. The copies then ended 41 s after the last call, from 53 |
| A quarter of a station's CPU went in checks of copies, some of it during jobs | A check of the whole share ran to its end once begun | It leaves off for calls. That came after these runs |
| 40 queries cost each witness 440 requests | Each station asked all witnesses about each boat that it met, and a query meets eleven | A boat reads on the word of the station that it joined at. That came after these runs |

All stations were restarted in the middle of one burst, by a slip. Its calls settled after 150 s: the sides had been drawn from the first few that were ready, the sequencer was deposed, and the epoch was built twice.
[Long queues](long-queues.md) has the causes. Their fixes have run only in the simulator.

**A wrong guess:** from reading the code, the crowd at one group was put down to each job reading the logs of its runs' bases. Counting showed no such request.

**No test is expected to fail for this,** as the wait of the last of 3,750 boats shows only on real machines.
