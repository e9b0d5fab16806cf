# Where the bytes between stations go, and shortcuts

**Problem.** On 26 machines of one core, a call moved 445 MB and a load 1,950 bytes a record. The system spent about 85 ms on each megabyte, for both
ends, which is more than all of the stations' own work.

## The account
    bench scale local --machines 14 --stations 12 --boats 12 --records 4000000 --segment-bits 12 --edits 40000 --results 20000 \
        --ageing 10 --calls 20 --burst 10 --small 10 --small-edits 200 --every 25s --load-over 40s --phases up,load,calls,lone

That is a fifth of the real size, with three copies and no delay on the links. Twelve of the 20 calls were made. Throwaway counters took the bytes
of each method, and sealed the frames of each kind apart. Cells are MB at `a011bce8` → with this entry's change and [those for lagging copies](copies-under-load.md). Each is one run.

| | The load | 12 calls, and 10 small ones | A lone survey call | A lone scattered call |
|---|---|---|---|---|
| Copies | 6,486 → 5,044 | 794 → 559 | 51 → 37 | 140 → 87 |
| Rows, and the requests for them | 1,357 → 1,354 | 128 → 131 | 10 → 10 | 15 → 15 |
| Commits | 482 → 482 | 42 → 42 | 3 → 3 | 4 → 4 |
| Walks, mostly for old segments | 222 → 240 | 23 → 19 | 0 → 2 | 0 → 3 |
| **All** | **8,586 → 7,163** | **1,035 → 801** | **70 → 57** | **165 → 115** |

| One copy of what was built, before | The load | The calls | Survey | Scattered |
|---|---|---|---|---|
| Leaves of new rows only | 963 | 77 | 6.9 | 3.5 |
| Leaves as deltas on the version before | 566 | 77 | 4.5 | 13.7 |
| **Leaves stored whole, though a delta was smaller** | **1,028** | **132** | **6.3** | **24.1** |
| The same, as those deltas | 287 | 19 | 1.2 | 3.1 |
| Leaves as deltas that start a long chain afresh | 30 | 24 | 1.5 | 4.4 |
| Inner nodes, about | 130 | 37 | 2 | 8 |

## What was built
The rule that keeps chains short on the disk was deciding what crossed the links. So a job that stores a node whole also makes the delta on
its predecessor, and keeps it for three minutes, in 32 MiB at most. The custodian makes the node from it, hashes it, and packs the same frame. Nothing stored changes.

[An earlier design](station-bytes.md) did this too. It [went](background-copies.md) because it needed both versions in memory when the copy was sent. Making the delta during the build doesn't.

In a load on 250 stations, making those nodes took 8% of one station's own CPU. In the runs above the stations' CPU did not rise, as less is sealed and opened.

## Not built
These are reasoned from the figures above.

| Idea | Why not |
|---|---|
| Shortcuts for deltas that start a chain afresh | Each saves about 1.1 KB, and the receiver's search would cost about as much as those bytes |
| Copying only some roots | A later version's deltas rest on the earlier one's nodes. [It was measured](copies.md#what-gained-nothing) |
| Sending a record once for all its indexes | Its entries lie in different groups, so no station gets it twice |
| Leaving out the half of each hash that an offer has sent | About 4% of a scattered call's copies, and 2% of a survey's |
| Shorter bounds in requests for rows | A rounded bound may take in a whole hot spot |

## A mistake
The first version looked for a shortcut's base from inside `Gather`, and so took the store's gate twice. With a collection waiting in between, the station
hung for good. No test met it, but a long benchmark did. `Gather` takes a map, and so runs no code of its caller's.
