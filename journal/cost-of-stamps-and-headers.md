# What the new edits cost a port call

This round starts at `5e6d719c`. Its first part gave commits headers and sources stamps, added the ledger and the spares, and has a sync read its own conflicts.
All that was allowed to make a port call 2% dearer. Runs on a shared machine had suggested 4% ([sources](sources.md)), so it was timed again on one that ran nothing else.

`5e6d719c` and `ce3a2529` ran in turn, four times each, on 32 cores of an AMD EPYC, driven by the same `bench`. Every answer was right.

    bench portcall --binary BUILD --procs 1 --stations 16 --records 2000000 --earlier 100 --boats 6 --small 10 --seed 90817

| | `5e6d719c` | Median | `ce3a2529` | Median |
|---|---|---|---|---|
| The slowest large call, s | 24.7, 22.4, 21.0, 23.3 | 22.8 | 24.9, 20.9, 22.6, 22.2 | 22.4 |
| The mean large call, s | 22.4, 18.7, 17.7, 18.8 | 18.7 | 20.9, 18.8, 19.4, 18.9 | 19.1 |
| The slowest small call, s | 3.6, 3.0, 3.0, 2.8 | 3.0 | 3.4, 3.0, 2.9, 3.3 | 3.1 |
| Station CPU until the root, s | 93, 91, 80, 103 | 92 | 99, 76, 78, 94 | 86 |
| Station CPU in all, s | 158, 146, 120, 141 | 144 | 143, 130, 127, 139 | 135 |
| Between stations, GB | 1.85, 2.02, 1.97, 1.95 | 1.96 | 2.03, 1.79, 1.78, 1.95 | 1.87 |
| The six boats' CPU, s | 16.0, 11.1, 10.0, 10.8 | 11.0 | 12.4, 11.2, 11.2, 12.5 | 11.8 |
| Disk after the load, GB | 4.08, 4.09, 4.11, 4.11 | 4.10 | 4.10, 4.12, 4.15, 4.15 | 4.13 |

In the first pair the host was short of cores. **No difference in time or in the stations' cost shows,** but runs differ by a tenth, so four can't resolve 2%.
The boats' CPU was higher in each of the three quiet pairs, by 1 to 16%, and has not been profiled. Disk is 0.8% larger, which is about the stamp's byte.

Each change's own cost is in its entry: [stamps](sources.md), [headers](commit-headers.md), [the ledger](import-ledger.md), [spares](replay.md) and [conflicts](conflicts-of-a-sync.md).
