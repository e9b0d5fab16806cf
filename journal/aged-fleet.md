# The aged fleet

## The problem
Every benchmark and test used a young atlas. Single measurements at `5e6d719c` showed that a join, a sync, `log` and a new station each pay for the atlas's whole history, and that a fleet of
4,000 boats would soon break. To repair that, we need one fleet that is old in every way at once, and the same requests put to a young one beside it. That is [`bench aged`](../tools/bench/aged/README.md).
It only measures: none of these costs is repaired yet.

## Figures
    taskset -c 20-25 bench aged --binary BUILD --dir FOLDER

This is one run of `1cfb84c8`, with six stations, on six cores of a virtual machine of 32 that **other work kept at a load average of 70 to 115**. Bytes are firm, CPU less so, and times are rough.
Round trips are counted by time, and may be one off. No answer was wrong. The verdicts are those of the largest fleet, so "met" says nothing of the real size.

| Request | | Young | 1/16 | 1/4 | Largest | Largest / young | Target |
|---|---|---|---|---|---|---|---|
| The fleet | names | 0 | 250 | 1,000 | 4,000 | | |
| | writers | 1 | 1,005 | 4,005 | 16,005 | | |
| | roots | 1 | 303 | 1,192 | 4,746 | | |
| | commits | 1 | 12,504 | 50,007 | 200,019 | | |
| | segments | 1,556 | 7,822 | 26,355 | 101,888 | | |
| join | kB | 7.15 | 194 | 544 | 1926 | 269 | 100: **missed** |
| join | boat's CPU s | 0.0352 | 0.148 | 0.259 | 0.63 | 17.9 |  |
| history | kB | 59.2 | 1900 | 7438 | exit 3 | - | 100: **missed** |
| history | boat's CPU s | 0.0447 | 1.25 | 4.5 | exit 3 | - |  |
| small call after a week | s | 1.65 | 2.41 | 3.03 | 3.44 | 2.08 | 1.2 times: **missed** |
| small call after a week | kB | 62.4 | 197 | 359 | 963 | 15.4 |  |
| small call after a week | boat's CPU s | 0.117 | 0.283 | 0.335 | 0.566 | 4.83 |  |
| small call after a week | stations' CPU s | 0.51 | 1.47 | 0.91 | 1.26 | 2.47 |  |
| small call after a year | s | 1.66 | 4.38 | 4.52 | 4.7 | 2.84 | 1.2 times: **missed** |
| small call after a year | kB | 69.7 | 301 | 730 | 2422 | 34.7 |  |
| small call after a year | boat's CPU s | 0.123 | 0.316 | 0.455 | 1.02 | 8.3 |  |
| small call after a year | stations' CPU s | 0.57 | 3.09 | 3.74 | 1.94 | 3.4 |  |
| large call after a week | s | 2.61 | 3.52 | 4.25 | 4.14 | 1.59 | 1.2 times: **missed** |
| large call after a week | kB | 430 | 521 | 678 | 1242 | 2.89 |  |
| large call after a week | boat's CPU s | 0.209 | 0.332 | 0.381 | 0.666 | 3.19 |  |
| large call after a week | stations' CPU s | 2.02 | 3.85 | 6.57 | 7.24 | 3.58 |  |
| large call after a year | s | 2.63 | 3.34 | 4.9 | 4.74 | 1.8 | 1.2 times: **missed** |
| large call after a year | kB | 433 | 603 | 1004 | 2683 | 6.2 |  |
| large call after a year | boat's CPU s | 0.211 | 0.339 | 0.57 | 0.877 | 4.15 |  |
| large call after a year | stations' CPU s | 2.48 | 4.81 | 8.47 | 11.9 | 4.8 |  |
| sync of ten edits | round trips | 2 | 3 | 4 | 5 | 2.5 | 2: **missed** |
| sync of ten edits | kB | 5.94 | 38.3 | 38.1 | 82.7 | 13.9 | 10: **missed** |
| sync of ten edits | boat's CPU s | 0.0403 | 0.0998 | 0.144 | 0.243 | 6.04 |  |
| sync of ten edits | most kB to a station | 29.2 | 74.7 | 52.4 | 85.4 | 2.92 |  |
| `log -n 20` | kB | 212 | 954 | 3291 | 13572 | 63.9 | 100: **missed** |
| `log -n 20` | boat's CPU s | 0.116 | 0.193 | 0.411 | 1.65 | 14.3 |  |
| sync with nothing to do | records kept | 1000 | 26000 | 101000 | 401000 | 401 |  |
| sync with nothing to do | kB | 4.49 | 71.9 | 76.8 | 75.4 | 16.8 |  |
| sync with nothing to do | boat's CPU s | 0.0315 | 0.139 | 0.231 | 0.841 | 26.7 | 0.1: **missed** |
| idle boat, `--sync manual` | kB an hour | 31.2 | 45.2 | 62.4 | 48.4 | 1.55 | 0: **missed** |
| idle boat, `--sync auto` | kB an hour | 3337 | 20582 | 16250 | 35659 | 10.7 | 30: **missed** |
| restart | s until a call has ended | 0.161 | 0.441 | 0.721 | 0.473 | 2.95 | 5: met |
| restart | its CPU s until quiet | 0.23 | 1.15 | 1.16 | 11.2 | 48.8 |  |
| new station | s until quiet | 4.9 | 12.9 | 21.6 | 69.6 | 14.2 |  |
| new station | MB received | 7.97 | 15.1 | 42.6 | 154 | 19.3 |  |
| new station | MB on its disk | 3.32 | 9.06 | 32.1 | 127 | 38.3 |  |
| new station | its CPU s | 1.25 | 3.59 | 11.1 | 48.7 | 38.9 |  |
| new station | its peak MiB | 92 | 146 | 208 | 486 | 5.28 | 700: met |
| new station | others' CPU s | 3.28 | 11.3 | 27.2 | 113 | 34.6 |  |
| retire | s | 1.84 | 2.96 | 3.27 | 28.1 | 15.2 |  |
| retire | MB received by all | 1.82 | 5.48 | 12.9 | 44.2 | 24.3 |  |
| retire | stations' CPU s | 1.21 | 5.33 | 11.2 | 88.2 | 72.9 |  |
| scattered call | edits | 444 | 2234 | 7530 | 29110 | 65.6 |  |
| scattered call | s | 0.102 | 0.767 | 0.677 | 2.38 | 23.4 |  |
| scattered call | sequencer's CPU s | 0.03 | 0.16 | 0.55 | 2.33 | 77.7 | 5 at 730,000 segments: not measured |
| scattered call | median station's CPU s | 0.03 | 0.18 | 0.25 | 1.23 | 41 |  |
| any boat | peak MiB | 60 | 90 | 136 | 179 | 2.98 | 700: met |
| any station | peak MiB | 216 | 238 | 367 | 608 | 2.81 | 700: met |

- **A join, `log` and `history` grow about as the fleet does,** and are past their targets at the smallest size. In the largest fleet `history` exits 3, as the roots that lead to older edits were collected.
  So the benchmark exits 1 at its default size.
- A port call misses its target although nothing changed in the boat's area. After a year, a small call takes 35 times the bytes.
- **An idle boat with `--sync auto` takes megabytes an hour even in the young fleet.** The figure is one minute with four roots in it, soon after the boat's start, times 60, and the small segments may
  inflate it. We did not trace it. With `manual`, 500 to 1,000 bytes crossed the link in that minute.
- The most that a station receives for one small root does not grow as the segments do, so it is not the whole top tree.
- A restart is soon ready for calls, but its checks afterwards took ten times the CPU for the last factor of four. `retire` took eight times as much for that step, while its bytes rose 3.4 times.
- Everything grows together here, so the table doesn't say which amount causes which cost. Setting the others to 0 does.

`5e6d719c` ran the young fleet and that of 1/16, and its bytes were of the same order: 191 kB for a join, 902 kB for `log`, and 78 kB for a sync of ten edits.

## How far it falls short
| | Wanted | Largest here | Short by | Grown at | Wanted, at that rate |
|---|---|---|---|---|---|
| Named members | 4,000 | 4,000 | Nothing | 55 a second | |
| Writers | 1 million | 16,005 | 62 times | 85 a second | Over 3 hours |
| Roots | 200,000 | 4,746 | 42 times | 34 a second | 1.6 hours |
| Commits | 100 million | 200,019 | 500 times | 1,800 a second | 15 hours |
| Segments | 730,000 | 101,888 | 7 times | 3,200 a second | 4 minutes |
| Records kept by a boat | 10 million | 401,000 | 25 times | | |

The largest fleet took nine minutes to grow, beside other runs on the same six cores, and has 809 MB. The last column is a floor, as each sync costs more with every writer. Time is the limit, not disk.
The segments are in reach, with `--segments 730000`, and were not run. There are other differences from a real fleet:

- Four members signed all the writers, and the named members never joined.
- Commits come up to 1,000 to a sync, so there are far fewer runs than boats would make. What a new station and `retire` pay for each run is understated.
- With six stations, each one's share is half of the atlas. That can't tell a cost of the share from a cost of the whole: use `--stations 26`.
- Nearly all roots are collected. A month of retained roots, which slows a restart, is not there.
- A large call has 10,000 small edits and not 200,000, as a segment holds only about four records.

## Choices
| Question | Chosen | Instead of, and why not |
|---|---|---|
| How is history made? | Through the command line and HTTP | Writing runs and roots with the product's packages. That should be much faster, but could drive only the build that it was compiled with. It was not tried, and is the way to 100 million commits |
| One fleet, or one for each amount? | One, with small segments and small records | Separate fleets, which hide costs that multiply, such as roots by writers |
| What is the young fleet? | The same segment bits and the same areas | Default bits, with which the same call would touch far fewer segments, and the ratio would measure the bits |
| In which order does it grow? | Roots, commits, writers, segments | A mix, as in life. Each of thousands of syncs would then pay for all the writers |
| How are bytes counted? | A network namespace for each peer, as in `portcall` | A TCP proxy, which needs no root, but misses headers and keep-alives. Those are most of what an idle boat pays |
| How is a fleet reused? | Each run measures a copy | Measuring in place, which ages it from run to run |

## What went wrong
- We guessed that more new writers for each sync would be cheaper. With 250, 300 writers took 10 s. With 10 and with 40, 3,000 took 56 and 51 s on three cores. The boats' commits
  bound it, at about 20 ms of CPU each, and not the syncs. It is 25.
- `history` first asked for the last record imported, and at 1/16 it looked cheaper than in the young fleet: 20 kB against 59. That record came from the small import of the last week. One from a large import takes 1.9 MB.
