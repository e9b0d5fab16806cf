# The full size

## The questions
1. With 3,750 boats connected over delayed links, do the root, the top nodes, the witnesses or the leads become hot spots? One machine could serve only 500, with no delay.
2. Do 250 stations now come through the load and a burst, and where does the time go?

## Before it: 100 stations
[The last fleet of 250](two-sides-on-250.md) collapsed, and the full size can be run only once. One machine has no tunnel to pay for, and can't hold 400,000 records for each of 100 stations. So a fleet of 100
on separate machines, the fewest that count as large, came first. It asked:

1. Who asks one group for the same thing during a burst?
2. Why does a job pull its rows for 20 s?
3. Do the new rules for deposing and benching hold under a real load?

It had the links of [the other runs](../docs/scale.md#the-machines), 40 million records and 180 boats on three machines, and took 79 core-hours. The judge found no wrong answer. It had no `end` phase.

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
