# One budget of memory

## The problem
Among 100 real stations under overload, two had 510 and 533 MB of live heap. The collector's limit is 550 MiB, which also pays for
stacks and the runtime. One station collected 60 times in 20 s, was benched as silent, and had its finished documents made again.
On one machine, a dozen summaries or one history took a peer past 1 GiB.

Each part had a bound, or none, and nothing added them up.

| Part | Its own bound, MiB | Now |
|---|---|---|
| Sorted rows | 160, and more while the rest was under 250 | What the rest leaves of 410, and at least 40 |
| Parcels | 160, of which 48 unread | While spent, none stays unread, and a query has 8 on their way, not 32 to 512 |
| Members' walks | 8 of each kind a member, of about 4 each | Holds |
| Tallies, and long lists of ids | 200 or so for one question of a station. Any number on a boat | Holds |
| Scans of segments | One a worker | Holds |
| Histories | None | Holds |
| The sifter's two caches | 96 | 24 while spent |
| Sealed bundles | 32 | No more are kept while spent |
| Members' messages: unread, in transit, in handlers | 320, 192, 192 | The same, and measured |
| Unread streams between stations | 8 each | Measured |
| The relay of uploads | 96, and 8 a stream | The same, and measured |
| A job's blocks; the shortcuts of copies; the store's index | 64; 32; 56 | The same, and measured |
| The sequencer's top trees; offers; inline rows | 96; 128; 96 | The same, with 64 more for small offers, and measured |

The fixed bounds alone came to over 1,900 MiB.

## The options
| | |
|---|---|
| A fixed share for each part, adding up to 410 | Rejected unbuilt. A burst needs 250 MiB of rows while little else is in use, and a herd needs parcels and no rows |
| One weighted semaphore | Rejected unbuilt. Work that grows while it holds some deadlocks, and so do two stations that each wait to serve the other. And about 190 MB of those two heaps was in nobody's count |
| **A ceiling on the measured heap** | Built, as `internal/base/memory` |

The collector reports the live heap, so whatever nobody counts is charged at the next collection. Holds cover the time until then.
The budget is *spent* once all but the sorted rows take three fifths of the ceiling, 246 MiB. Large work then waits, in order.
The oldest hold of each kind never does, which rules out deadlock and costs one piece of work of each kind beyond the budget. Nor does
a hold of up to 1 MiB. A program that embeds a peer has a heap of its own, so only holds count if there is no limit, or one of
more than twice the ceiling. At first any limit counted. Tests run dozens of peers under one of 2 GiB, and all found the budget spent.

A cleanup tells of a collection, but on a busy core [that can be late](a-boats-memory.md). So every question to the budget also reads the metric.

What can't wait or shrink may still pass the ceiling. The collector's limit then rises by as much, up to 610 MiB, so that 510 MiB
of live heap leave it about 70 MiB of room and not 10. The first choice was 630. But a station has up to 70 MiB that Go doesn't count.

## Each change's gain
Peaks of resident memory, from single runs on a busy machine. About 590 is what the collector's limit gives any busy peer.

| | Before, MiB | After |
|---|---|---|
| [Twelve large summaries](bugs/summaries-at-once-exhaust-a-boats-memory.md) | 1,600 | 587 |
| [A history of 360 MB](bugs/history-of-a-large-record-exhausts-a-station.md), at the station | Over 1,079 | 376 |
| [Twelve readers' walks](bugs/uploads-and-unread-answers-fill-memory.md) | 1,624 | 600 |

Ten commits of 100,000 edits at once took a serving boat to 592 MiB, and ten imports to 591. They already share the sorting space, so they take no holds.

Thirty-two summaries took 594 MiB. In a load of 40 million records on 100 real stations, with other changes too, the largest peak was 623 MiB,
where it had been 591. That is probably the rising limit. A burst's stayed at 591.

**Not measured by itself:** what the spilling of rows, the smaller caches and the rising limit gain under overload on real machines.
