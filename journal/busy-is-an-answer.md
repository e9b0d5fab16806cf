# Busy is an answer

## The problem
On 100 one-core machines, a load's jobs of indexes waited 10 to 21 s for their last rows, and built for 0.3 to 2.3 s after that. So a side went at the pace of
its slowest source. That source shared its core equally between sending rows, for which 45 others waited, and building, for which only its lead did.

And lateness made more work. A walk that waited 1.5 s in a source's queue counted as stalled: its asker tried the next holder too, and then searched the fleet.
Broken pulls and late fetches were tried again every half second, for as long as they failed. [One station](bugs/open-walks-fill-a-station.md) received 900 MB to store 170.

## The rules
| Rule | Where | It replaces |
|---|---|---|
| Rows go before building, and the oldest epoch first in both | `task.Scheduler` | Equal shares of the core |
| Pulls of small and urgent jobs go before all those, and never pause | `task.First` | [Pauses of up to 50 ms a block](bugs/urgent-rows-give-way.md) |
| Walks take turns by the age of their work. One for what the source lacks takes none | `exchange.turns` | Their order of arrival |
| While the walks ahead move, a source says so, and its asker waits | `turns.take`, `job.walk` | A stall, a second fetch and a search |
| Time in which the asker is storing nodes is no stall of the source's | `job.walk` | The same |
| Of two walks that bring one node, the one that had stalled ends | `exchange.rivals` | A check of one node, which missed a walk that woke early |
| Walks' answers draw on [the budget of memory](one-budget-of-memory.md) | `job.roomFor` | No bound |
| An owner's pauses double, from 0.5 s to 4, less up to a quarter by its id | `Owner.pause` | `pullPause`, `fetchPause` and `thinPause`, and the owner's copy of the bench |
| A finished job wakes only the late fetches that have its keys | `Owner.wakeWaiters` | All of them |

Three fixed pauses went, and one that doubles came. The word that a queue moves brought three durations: when it is first said, how often, and how long it holds.
So there are no fewer durations, but none of the new ones tests the fleet's size or the bench.

## On 100 real machines
**Sending rows first gained nothing that these runs can show.** Each is one run, and the later builds had other changes too. The times are those of a job of indexes,
as the median and the most.

| | All rows have come, s | It ends |
|---|---|---|
| A burst, without these rules | 7.9, 9.8 | 11.9, 15.1 |
| The next burst, with them, on more data than the machines could cache | 8.1, 9.5 | 12.0, 18.9 |
| A load's epoch of 61 million rows, without | 20.7, 22.9 | 21.7, 33.2 |
| The like of another load, with | 21.1, 23.0 | 22.0, 26.9 |

The load took 211 s and 209. **The wrong guess** was that the slowest source's building held up its rows. In that last epoch, over three fifths of the cores were full for ten seconds, and
two thirds of their time went to [packets](what-a-packet-costs.md), which no order within the process can move. A station's link carried over twice the bytes of its rows then.
The order stays, as it is what lets an older epoch finish first when two overlap.

The rules for walks and retries are for overload and lost sites. They have only their tests, and were not run on real machines under either by themselves.

## The choices
- **The kind of work counts before its epoch.** If an older epoch's building went before a later one's rows, the slowest builder would hold up every job of the next
  epoch's documents, as none can begin without a block from each holder. That is reasoned, and the other order was not run.
- **An epoch's rank is when its first job came to this station.** A number in the orders would have to mean the same under a new lead. Walks go to stations that
  may have no job of the epoch, so they carry its age instead.
- **Nothing stands still.** One turn in eight goes to the step that has waited longest, and building takes a step every 50 ms. So a puller sees a busy source move
  without any more messages, and a lead sees a job move.
- **A source's word is believed for a minute at most,** or for a quarter of a reader's timeout. Otherwise one that lies could keep the other holders from being asked.
- **The walk that had stalled loses, even if it is ahead.** Letting the one behind lose would have its fetch wait again for a source that has stalled once.

## Not built
- **A limit on an owner's jobs.** In that load, 82 of 94 owners never had over three large jobs at once, and none over five. Ranks already have them build one after another.
  A limit could deadlock, as two stations may hear of two epochs in different orders.
- **A fixed limit on open walks.** Walks to dead stations would fill it, and hold up those to live ones, although memory is free. That now happens only while the budget is spent.
- **Smaller windows between stations.** They would bound each stream, and not their sum, and slow a small fleet's long pulls.
