# What a job costs on real machines

## The fixes since `30dd7ed6` added nothing
The two builds ran side by side on a busy machine: `bench portcall --stations 8 --procs 1 --records 800000 --earlier 0 --boats 3 --results 20000`.
The stations took 38.9 s of CPU at `30dd7ed6`, and 38.4 at `140bbd08`. No function of their profiles differed by over 0.3 s.
With four small calls too, and the first half of the work on overload, two pairs took 49.2 against 44.4, and 42.8 against 42.1.

## Where a station's time goes
These are means of four stations' profiles, in bursts of 40 calls on 100 one-core machines. The second is the fifth burst on one atlas, whose data had
outgrown the machines' memory. Its profiles last twice as long, and so have all of the copies, where the first have about half.

| Seconds | A fresh atlas, `140bbd08` | An aged one |
|---|---|---|
| Jobs | 4.5 | 6.7 |
| Of that: finding and reading old leaves | 1.5 | 2.6 |
| Packing rows for other jobs | 0.7 | 1.0 |
| Receiving copies | 0.8 | 4.7 |
| Checking them later | Little | 2.6 |
| Serving them | 0.6 | 1.3 |
| **The profile in all** | **9.2** | **21.5** |

Outside the process, the network took another 12.7 s in the first. Collecting garbage was about 1%, and 1.4% in a load. But for system calls and copying memory, no function had over 3%.

## Each change by itself
| Change | Measured on | Before | After |
|---|---|---|---|
| A copy's shortcuts read their bases together | `BenchmarkCold`, µs of CPU for a cold leaf | 110 to 115 | 33 to 34 |
| So do the checks of frames | The same | 84 to 95 | 26 |
| A check looks a node's leaves up together | Not timed | | |
| A peer of one thread has 1 ms of timer slack | The share of Go's monitor, in six pinned stations, at half that slack | 4.4% | 2.9% |
| The heap is sampled eight times less often | The share of sampling, on real stations | 0.7% | Not measured |

**Cold copies.** [Jobs have read ahead](cold-leaves.md) for some time, but copies still read one record at a time. That was 1.8 s of the aged station's 21.5, and its lookups 0.7.
It shows only once the data has outgrown the memory, as it will among 250 with 200 million records. The change has not run on such a fleet.

We first hashed the checked leaves side by side too, for 23 µs in place of 26. But a wrong leaf then had its batch read twice, which a test forbids.

**Timer slack** was [left out twice](row-blocks.md#what-failed), for a gain of 2 or 3%. On real stations the process took 0.85 s more than its profile shows, and the
sequencer 1.7 s of 9.7. We put that down to the monitor, which Go's profiler doesn't see. The price is that a thread which waits for the disk keeps the processor for up to 2 ms.
Real stations were idle for the disk in at most 1% of a burst.

## Fewer bytes
[A denser codec](rows-by-guides.md) saved a fifth of the rows' bytes, and cost as much as that gained.

## Not built
The gains are estimates, for one station in a burst.

- **Packing rows while the station waits for its orders:** 0.3 s. Their builders aren't known yet, so only dense runs could be packed, and the stations that end a stage have no such wait.
- **Sorting derived rows after the report:** 0.2 s at most. The report says where they lie, which needs their order.
- **Storing leaves after the report:** it would move a third of a job, but they don't fit in memory, and a root would be sealed before its data was on a disk.
- **Keeping pulled blocks without a copy; looking new hashes up together:** 0.1 s each.
- **Foreseeing the leaf after a moved boundary:** those reads are 4% of an aged job, and reading every such leaf ahead would cost about as much.
- **Keeping more leaves packed.** In the aged fleet, zstd took 0.6 s for nodes that the columns had declined, against 0.1 in a fresh one. Five waves on one machine didn't age leaves that far,
  so what packing them would cost in disk is not known. Below 70% of text, no published file would change.
- **Spilled rows** were 3 to 7% of the stations' CPU in a load.
