# Figures of earlier builds

[docs/speed.md](../docs/speed.md) and [docs/scale.md](../docs/scale.md) give the latest measurement of each thing, and the method. This file keeps the
comparisons between builds, and the runs of designs that were replaced, as they were written down at the time. [The last part](#every-run-of-the-benchmarks-up-to-6fd92925) has the single runs behind the manual's ranges. Pairs are the median and the worst call.

| Build | Design |
|---|---|
| `a1ae6b8` | [The baseline](baseline.md) |
| `f704318` | Settles in [rounds](settling-rounds.md), and makes every copy while the boat waits |
| `a6994b8` | Settles in [epochs](epochs.md), and still makes every copy while the boat waits |
| `ae81499`, "now" below | Epochs, with [copies in the background](background-copies.md) |

## The runs behind the latest bursts
    bench portcall --binary BUILD --case burst --small 10

The builds took turns, alone on 32 cores. Every answer was right. [The runs of `6fd92925`](#a-burst) are below. In the very first run, the cores waited 46 s for the host.

| | `30dd7ed6` | `26ece409` | Ratio of medians |
|---|---|---|---|
| The slowest call, s | 25.9, 23.9, 23.8 | 23.0, 23.3, 22.9 | 0.96 |
| The median call, s | 22.4, 23.0, 22.3 | 22.4, 22.1, 20.7 | 0.99 |
| The slowest small call, s | 3.61, 3.23, 3.50 | 3.44, 3.14, 3.03 | 0.90 |
| Station CPU until the root, s | 157, 123, 120 | 117, 105, 114 | 0.93 |
| Station CPU in all, s | 209, 172, 166 | 157, 150, 148 | 0.87 |
| Until all is copied, s | 39.5, 34.9, 32.5 | 34.2, 40.8, 35.3 | 1.01 |
| Between stations, MB | 2,055, 1,965, 1,957 | 2,006, 1,852, 1,866 | 0.95 |
| A boat's peak, MiB | 509, 511, 515 | 259, 306, 315 | 0.60 |

| | `d3ab02e9` | `312688d4` | Ratio of medians |
|---|---|---|---|
| The slowest call, s | 30.3, 30.1, 30.1 | 23.5, 23.2, 25.1 | 0.78 |
| The median call, s | 29.6, 27.6, 23.8 | 19.8, 22.3, 22.7 | 0.81 |
| The slowest small call, s | 4.05, 3.81, 4.55 | 2.95, 3.48, 3.68 | 0.86 |
| Station CPU until the root, s | 166, 134, 168 | 128, 122, 126 | 0.76 |
| Station CPU in all, s | 224, 190, 222 | 170, 161, 173 | 0.77 |
| Between stations, MB | 1,871, 1,880, 1,972 | 1,919, 1,990, 1,969 | 1.05 |
| Written, MB | 4,193, 4,086, 4,186 | 4,023, 4,010, 4,096 | 0.96 |
| Disk at rest, MB | 14,519, 14,308, 14,801 | 15,243, 15,010, 15,532 | 1.05 |
| A boat's peak, MiB | 400, 391, 399 | 299, 293, 309 | 0.75 |

| Against [the baseline](baseline.md) | `a1ae6b8` | `312688d4` | Ratio of medians |
|---|---|---|---|
| The slowest call, s | 55.0, 49.1, 47.5 | 25.0, 23.5, 23.8 | 0.48 |
| The median call, s | 54.0, 48.0, 45.7 | 23.6, 22.1, 22.7 | 0.47 |
| The slowest small call, s | 8.65, 9.45, 8.49 | 3.17, 3.30, 3.23 | 0.37 |
| Station CPU until the root, s | 241, 186, 192 | 132, 119, 119 | 0.62 |
| Station CPU in all, s | 255, 200, 206 | 187, 175, 170 | 0.85 |
| Between stations, MB | 4,341, 4,325, 4,331 | 1,922, 1,936, 1,885 | 0.44 |
| A boat's MB down | 11.6, 11.7, 11.6 | 12.6, 12.6, 12.6 | 1.09 |
| A boat's peak, MiB | 352, 361, 401 | 309, 310, 347 | 0.86 |

| `--case burst-sparse`, in turns | `d3ab02e9` | `e38d891b` | Ratio of medians |
|---|---|---|---|
| The slowest call, s | 9.47, 8.79, 7.02 | 7.11, 8.62, 9.31 | 0.98 |
| Station CPU until the root, s | 23.3, 21.4, 21.9 | 21.5, 21.9, 22.5 | 1.00 |
| Station CPU in all, s | 39.3, 35.8, 37.5 | 30.1, 31.6, 31.3 | 0.83 |
| Between stations, MB | 108, 107, 108 | 169, 149, 148 | 1.38 |
| Written, MB | 349, 319, 330 | 392, 362, 387 | 1.17 |
| A station's peak, MiB | 555, 562, 555 | 522, 558, 497 | 0.94 |

## Bursts between `5e6d719c` and `7666d2a8`
    bench portcall --binary BUILD --case burst --small 10

Each build took turns with `5e6d719c`, alone on the machine of [the latest burst](#a-burst). Ratios are of medians.

| | `5e6d719c` | `e01e69d6` | Ratio |
|---|---|---|---|
| The slowest call, s | 24.6, 22.8, 22.6 | 21.6, 21.5, 22.0 | 0.95 |
| The median call, s | 19.6, 20.2, 19.3 | 17.3, 17.4, 17.4 | 0.89 |
| The slowest small call, s | 3.36, 4.22, 2.67 | 3.03, 2.99, 2.86 | 0.89 |
| Station CPU until the root, s | 108, 93, 107 | 91, 85, 89 | 0.83 |
| Station CPU in all, s | 203, 179, 186 | 113, 114, 109 | 0.61 |
| Between stations, MB | 2,878, 2,596, 2,858 | 2,240, 2,076, 2,212 | 0.77 |

| | `5e6d719c` | `63ded7ef` | Ratio |
|---|---|---|---|
| The slowest call, s | 27.6, 24.1, 22.8 | 21.6, 21.2, 20.3 | 0.88 |
| The median call, s | 22.3, 20.1, 19.0 | 19.8, 20.2, 19.2 | 0.99 |
| The slowest small call, s | 3.56, 2.76, 2.68 | 2.60, 2.67, 2.87 | 0.97 |
| Station CPU until the root, s | 132, 117, 103 | 72.0, 70.7, 65.9 | 0.60 |
| Station CPU in all, s | 251, 204, 186 | 147, 138, 135 | 0.68 |
| Between stations, MB | 2,915, 2,796, 2,919 | 1,912, 1,889, 1,879 | 0.65 |
| Disk at rest, MB | 16,525, 16,321, 16,256 | 14,379, 13,728, 13,745 | 0.84 |

**CPU in all rose by over a fifth between these two builds,** and has not come down. [The check of copies in idle spells](copies.md#the-price) came back between them (`2fe7e2d3`).
That is our guess at the cause, and it was not timed alone.

## Faults on six stations
    sudo TMPDIR=/dev/shm taskset -c CORES bin/bench portcall --binary BUILD --case faults-6 --fault FAULTS

Six calls of 80,000 edits and eight small ones meet at six stations. [A fault](../tools/bench/portcall/README.md#faults) strikes when half of the uploads have ended.
**Three fleets ran at once, on ten cores each,** with the FAULTS `none,thin-link:idlest`, `kill,slow-cpu:idlest` and `pause,pause:sequencer`.
"Added" is the excess of `7666d2a8` over the same run's wave without a fault. That was a first wave, and a fleet's second has warmer caches and more records.
The targets are for 26 stations and more, so these six only indicate them.

| The slowest large call, s | `5e6d719c` | `7666d2a8` | Ratio | Added, s | Target for that |
|---|---|---|---|---|---|
| No fault | 14.6, 15.2, 14.6 | 13.1, 15.1, 14.2 | 0.97 | | |
| A busy station is killed | 18.1, 17.0, 14.8 | 15.7, 16.7, 16.6 | 0.98 | 2.6, 1.6, 2.4 | 5 s: met |
| A busy station is paused | 20.1, 21.0, 21.0 | 17.0, 15.3, 16.2 | 0.77 | 3.9, 0.2, 2.0 | 5 s: met |
| The idlest is ten times slower | 61.5, 60.2, 44.2 | 17.3, 17.5, 18.6 | 0.29 | 4.2, 2.4, 4.4 | 5 s: met |
| The idlest has 1 Mbit/s | 38.7, 48.3, 36.9 | 16.8, 17.2, 16.9 | 0.44 | 3.7, 2.1, 2.7 | 5 s: met |
| The sequencer is paused | 24.9, 20.2, 22.3 | 21.6, 20.9, 20.9 | 0.94 | 8.5, 5.8, 6.7 | 10 s: met |

| The slowest small call, s | `5e6d719c` | `7666d2a8` | Ratio | Added, s | Target for that |
|---|---|---|---|---|---|
| No fault | 2.29, 2.86, 2.64 | 2.54, 2.51, 2.69 | 0.96 | | |
| A busy station is killed | 3.48, 3.39, 6.87 | 2.69, 7.10, 4.36 | 1.25 | 0.2, 4.6, 1.7 | 3 s: **missed** once |
| A busy station is paused | 6.79, 6.80, 11.1 | 6.84, 2.42, 5.31 | 0.78 | 4.3, -0.1, 2.6 | 3 s: **missed** once |
| The idlest is ten times slower | 2.43, 2.34, 2.43 | 2.75, 3.74, 3.89 | 1.54 | 0.2, 1.2, 1.2 | 3 s: met |
| The idlest has 1 Mbit/s | 30.1, 10.2, 2.26 | 3.34, 2.14, 7.31 | 0.33 | 0.8, -0.4, 4.6 | 3 s: **missed** once |
| The sequencer is paused | 13.3, 9.55, 11.4 | 7.54, 8.27, 8.91 | 0.73 | 5.0, 5.8, 6.2 | 10 s: met |

`status` named the victim in every run of `7666d2a8`: a killed station after 1 s, a paused one after 2, a slow one or a thin link after 2 to 3, and the sequencer after 5.
The older build never named the slow one. A small call that needs the victim probably waits until it is [benched](benching.md), but the misses were not traced.
**Beside a slow processor, the slowest small call is slower than in the older build,** in every run. No station passed 576 MiB.

## Copies in the background, against rounds and the baseline
When six boats called at 16 stations on one large machine, the slowest survey call took 20 to 22 s, against 24 to 25 s with rounds and 44 to 47 s in the baseline.
One `portcall` drove all builds. All 1,115 answers were checked, and were right.

    bench portcall --binary BUILD --dir /dev/shm/BUILD --procs 1 --stations 16 --records 5000000 --earlier 300 --boats 6 --small 10 --seed SEED FLAGS

The machine had 32 virtual AMD EPYC cores, and the folders were in memory. The three runs are successive bursts on one fleet, so the atlas grows from run to run.
Flags are given as they were then: `--fault` has since replaced `--kill` and `--silent`.

**These are worse than in `f704318`:**
- **A boat's peak memory in a call** is about 480 MiB in place of 400 with survey data, and 440 in place of 260 with scattered edits. That has since been [repaired](external-sort.md#full-buffers-stay-in-memory-only-on-stations), but the tables below are from before.
  An idle boat has 36 MiB in place of 33, and a station's peak is about 20 MiB higher.
- **When a station goes silent, the slowest small call** takes 10 to 13 s in place of 6 to 7.
- **A burst costs more in all.** With survey data, stations used 15 to 26% more CPU and sent each other 9 to 26% more, though a second series, run side by side, showed no more CPU and at most 11% more bytes.
  A third burst of scattered edits cost about 70% more of both.
- **Loading** takes 16 to 20% longer.

### On separate machines
26 stations, each alone on a virtual machine of one core, held 20 million records. Two such fleets ran side by side under [`bench scale`](../tools/bench/scale/README.md), one of them with `a6994b8`,
which has epochs but makes its copies while the boat waits. The five runs are of successive builds, so they are not repeats. Every answer was right.

| | `a6994b8` | Copies in the background |
|---|---|---|
| Survey calls, s | 49.0 / 53.1, 52.5 / 67.5 | 34.3 / 41.6, 30.8 / 43.3, 29.9 / 42.3, 30.3 / 45.6, 26.3 / 34.7 |
| Scattered calls, s | 49.6 / 50.6, 54.8 / 66.7 | about 37 / 41 to 47 |
| The worst small call, s | 10.1, 6.1 | 3.2 to 6.5 |
| A lone call, s | 26.5 | 19.0 |
| Loading, records/s | 71,000 | 66,000 |

With F at about 15.5 s, the worst time - 1.5 F was 18 to 22 s in four runs, and 12 in the last. With the new design the machines were 55 to 64% busy, and no station passed 580 MiB.
[The journal](background-copies.md#measurements) has the CPU and bytes of the first two runs, and [scale.md](../docs/scale.md) has larger fleets.

### Survey calls
No further flags, and seed 70141. The four ran alternately, each with the machine to itself, which was 15 to 25% busy. F is 15.4 s.
`--prefetch` gives each call's `sync` the filters of its query. It ran on a copy of the fleet, with the same edits.

| | Baseline | `f704318` | `ae81499` | `ae81499`, `--prefetch` |
|---|---|---|---|---|
| Large calls, s | 43.0 / 45.7, 42.4 / 44.2, 44.8 / 46.6 | 24.7 / 25.3, 22.2 / 24.2, 23.1 / 24.5 | **18.5 / 22.0, 17.4 / 20.3, 17.2 / 21.9** | **17.9 / 19.1, 17.5 / 19.2, 16.8 / 20.2** |
| Worst time - 1.5 F, s | 22.5, 21.1, 23.4 | 2.1, 1.1, 1.3 | -1.2, -2.9, -1.3 | -4.1, -4.1, -3.0 |
| Worst time - 1.25 F, s | | | | -0.2, -0.2, 0.8 |
| Longest query, s | 6.3, 5.5, 5.6 | 4.7, 4.9, 5.3 | 4.4, 3.7, 4.8 | 1.4, 1.3, 1.5 |
| Small calls, s | 6.5 / 10.0, 6.0 / 7.4, 6.3 / 8.9 | 2.4 / 4.6, 2.5 / 2.7, 2.6 / 3.4 | 2.3 / 3.1, 2.4 / 2.9, 2.2 / 3.3 | 2.1 / 3.3, 2.0 / 2.4, 2.1 / 2.9 |
| Up, worst, MB | 8.9, 8.8, 8.8 | 8.9, 9.0, 8.9 | 9.0, 8.8, 8.8 | 8.9, 8.9, 8.9 |
| Down, worst, MB | 11.7, 12.0, 11.9 | 13.0, 13.5, 16.4 | 13.1, 13.5, 13.2 | 12.9, 13.2, 13.1 |
| Down / (2 D + 1 MB), worst | 0.29, 0.30, 0.29 | 0.33, 0.34, 0.41 | 0.33, 0.34, 0.33 | 0.32, 0.33, 0.33 |
| Boat CPU, median, s | 1.9, 2.0, 2.3 | 2.7, 2.0, 1.9 | 1.8, 1.7, 1.7 | 2.0, 2.2, 2.4 |
| Boat peak memory in the call, MiB | 373, 405, 414 | 388, 383, 458 | 485, 505, 467 | 509, 480, 525 |
| The same while it commits at sea | 491, 490, 505 | 484, 501, 544 | 574, 574, 575 | 554, 565, 576 |
| Idle boat, MiB | 26 | 33 | 36 | 36 |
| Station CPU until the last root, s | 174, 175, 197 | 117, 106, 111 | 95, 99, 89 | 107, 119, 128 |
| In all | 188, 186, 207 | 134, 118, 137 | 169, 141, 158 | 149, 151, 156 |
| Between stations until the last root, MB | 3,383, 3,415, 3,616 | 1,878, 1,994, 2,078 | 1,095, 1,481, 1,023 | 1,307, 1,781, 2,062 |
| In all | 3,500, 3,531, 3,676 | 1,916, 2,015, 2,143 | 2,420, 2,194, 2,388 | 2,134, 2,057, 2,503 |
| All is replicated after, s | 46, 44, 47 | 25, 24, 25 | 33, 25, 27 | 24, 23, 25 |
| Station peak memory, MiB | 589, 573, 586 | 558, 556, 559 | 578, 578, 578 | 577, 581, 577 |

The filters take 1 to 3 s off the slowest call, and next to nothing off the median, whose `sync` grows by about what its query saves.

![Where a median call's time goes](earlier-figures/where-time-goes.svg)

Each bar is the median call of the middle run. "Rest of sync" is mostly the wait for the shore. With filters it also holds the download.

### Scattered edits
`--profile scattered`, and seed 70143. The three ran alternately, each with the machine to itself. F is 17.7 s.

| | Baseline | `f704318` | `ae81499` |
|---|---|---|---|
| Large calls, s | 58.9 / 62.4, 69.2 / 71.4, 73.7 / 76.5 | 31.4 / 32.1, 31.6 / 33.3, 33.4 / 34.1 | **25.6 / 27.8, 25.3 / 27.4, 28.1 / 33.7** |
| Worst time - 1.5 F, s | 36.1, 44.9, 49.7 | 5.8, 6.8, 7.3 | 1.4, 0.7, 6.9 |
| Small calls, s | 4.6 / 7.1, 5.9 / 8.0, 6.5 / 8.8 | 2.9 / 4.0, 2.9 / 4.3, 2.8 / 4.0 | 2.6 / 3.4, 2.8 / 3.7, 2.6 / 3.7 |
| Up, and down, worst of all runs, MB | 10.6, 18.3 | 10.7, 19.6 | 10.6, 19.6 |
| Boat CPU, median, s | 2.2, 2.1, 2.2 | 2.2, 2.3, 2.4 | 2.9, 1.9, 2.9 |
| Boat peak memory in the call, MiB | 277, 244, 241 | 255, 258, 270 | 453, 436, 432 |
| The same while it commits at sea | 357, 391, 381 | 372, 386, 416 | 576, 576, 576 |
| Station CPU until the last root, s | 336, 460, 551 | 191, 209, 216 | 159, 161, 249 |
| In all | 353, 474, 566 | 215, 237, 244 | 254, 255, **421** |
| Between stations until the last root, MB | 5,799, 7,700, 8,832 | 3,128, 3,457, 3,715 | 1,316, 1,312, 2,284 |
| In all | 5,942, 7,842, 8,993 | 3,205, 3,519, 3,780 | 3,447, 3,692, **6,272** |

**The third burst lost nearly all of the gain in the slowest call.** A second series of this build alone, with the same seed, rose in the same place: its slowest calls took 27.3, 26.2 and 29.8 s,
for 245, 259 and 339 s of CPU and 3,517, 3,927 and 5,199 MB. The cause was not found, and a fourth burst was not run. Our guess is that leaves reach the limit of four deltas, and are then stored and copied whole.

### Unkind data
Here and in the next two sections, the two builds ran **at the same time, on 16 cores each**, and swapped cores between runs. The baseline was not run.
`--payload 200` adds 200 random base64 characters to every record, so that it compresses badly: a call then sends 32 MB and receives 45, and F is 38.8 s.

| Flags, seed | Build | Large calls, s | Worst time - 1.5 F, s | Worst small call, s | Station CPU in all, s | Between stations in all, MB |
|---|---|---|---|---|---|---|
| `--moves`, 70142 | `f704318` | 25.7 / 27.7, 31.8 / 32.6, 27.1 / 27.9 | 5.1, 10.2, 6.0 | 3.4, 5.1, 4.2 | 166, 198, 178 | 2,283, 2,580, 2,604 |
| | `ae81499` | 20.0 / 24.0, 24.6 / 27.1, 19.2 / 23.7 | 1.3, 4.2, 1.8 | 2.9, 3.4, 3.4 | 171, 197, 181 | 2,625, 2,645, 2,880 |
| `--contested`, 70142 | `f704318` | 23.0 / 23.7, 28.7 / 30.0, 24.1 / 30.5 | 0.8, 7.2, 7.8 | 3.8, 3.9, 5.2 | 113, 148, 192 | 1,683, 1,770, 2,073 |
| | `ae81499` | 19.7 / 20.6, 24.7 / 28.0, 20.4 / 22.0 | -2.2, 5.2, -0.7 | 3.1, 3.9, 3.4 | 136, 181, 180 | 1,977, 2,470, 2,121 |
| `--hot-spot`, 70144 | `f704318` | 23.9 / 24.6, 24.9 / 29.2, 25.8 / 28.3 | 1.4, 5.9, 3.4 | 4.7, 4.4, 3.2 | 136, 186, 179 | 1,908, 2,252, 2,341 |
| | `ae81499` | 20.4 / 21.8, 20.0 / 21.0, 21.3 / 21.9 | -1.4, -2.2, -1.2 | 3.1, 3.7, 3.6 | 180, 188, 194 | 2,263, 2,413, 2,579 |
| `--payload 200`, 70145 | `f704318` | 49.4 / 50.6, 50.2 / 53.7, 51.7 / 53.6 | -7.5, -4.4, -4.7 | 3.9, 4.3, 4.1 | 176, 201, 206 | 4,991, 5,068, 5,643 |
| | `ae81499` | 45.5 / 47.4, 44.2 / **56.3**, 45.6 / 47.5 | -10.6, -2.1, -10.7 | 3.9, 3.5, 3.6 | 165, 215, 190 | 5,459, 5,683, 5,592 |

The call of 56.3 s was in a run whose longest query took 20.8 s, where no other run's took over 12.7. The cause was not found.
The host kept the processors waiting during the second runs of `--moves` and `--contested`.

### A station goes silent
`--silent` with `--kill station` or `--kill coordinator`, which is the sequencer, and seed 70142. The fault strikes as the uploads end.
Each run started from a copy of the fleet, with the same edits as the run without a fault. The host kept the processors waiting in the second and third runs, which slowed both builds.

| Silent | Build | Large calls, s | The worst is longer by, s | Worst small call, s |
|---|---|---|---|---|
| None | `f704318` | 24.2 / 26.0, 25.5 / 27.7, 26.8 / 28.1 | | 4.7, 3.4, 3.8 |
| | `ae81499` | 18.2 / 22.7, 19.9 / 20.5, 20.2 / 21.4 | | 3.3, 2.8, 3.3 |
| The busiest station | `f704318` | 27.4 / 31.6, 34.9 / 36.8, 37.5 / 46.4 | 5.6, 9.1, 18.3 | 6.4, 6.2, 7.0 |
| | `ae81499` | 28.5 / 30.8, 30.9 / 31.3, 30.2 / 35.9 | **8.1, 10.8, 14.5** | **9.8, 10.7, 13.1** |
| The sequencer | `f704318` | 32.0 / 32.9, 33.7 / 34.4, 37.5 / 38.4 | 6.9, 6.7, 10.3 | 8.7, 8.5, 10.1 |
| | `ae81499` | 26.6 / 28.7, 25.3 / 27.7, 29.5 / 31.0 | 6.0, 7.2, **9.6** | 8.8, 8.7, **12.5** |

The slowest large call still ends sooner than in `f704318`, in every run. The slowest small call ends later in every run.

### What one call costs the stations
`--boats 1 --small 0`, and seed 70142. On the same machine, `GOMAXPROCS=1 corebench --records 5000000 --seed 70142 merge` settled two such calls in 5.2 and 6.6 s of CPU. The ratios are to their mean.

| | `f704318` | `ae81499` |
|---|---|---|
| The call, s | 15.4, 16.5, 17.1 | 13.5, 14.5, 14.2 |
| Station CPU until the root, s | 20.4, 26.6, 29.7 (3.5 to 5.0x) | 12.7, 16.8, 17.9 (2.2 to 3.0x) |
| In all, with the query | 27.9, 40.1, 41.2 (4.7 to 7.0x) | 25.0, 33.4, 36.8 (4.2 to 6.2x) |
| Between stations until the root, MB | 316, 369, 358 | 84, 83, 84 |
| In all | 326, 381, 368 | 309, 375, 341 |

The targets were 1.5 times and 120 MB until the root, and 3 times and 250 MB in all. `ae81499` met only the 120 MB.

Loading 5 million records, with seeds 70141, 70142, 70144 and 70145, took 46, 37, 30 and 45 s in `f704318`, and takes 55, 44, 36 and 52 s now. It leaves from 1% less to 8% more in the folders.

### What must not get worse
    bench portcall --binary BUILD --records 1000000 --earlier 30 --procs 1 --seed SEED FLAGS

The builds ran at the same time, with seeds 70146, 70147 and 70148. The last two cases had their folders on disk. For `--one-record` each build ran under its own `portcall`, which must speak its socket's protocol.

| FLAGS | | `f704318` | `ae81499` |
|---|---|---|---|
| `--stations 3 --boats 1 --one-record` | The call, s | 18.4, 17.2, 18.2 | 18.4, 18.0, 17.5 |
| | Up, MB | 10.0, 10.0, 10.0 | 10.0, 10.0, 10.0 |
| | Making the 200,000 commits, s | 139, 137, 138 | 137, 137, 136 |
| `--stations 3 --boats 1 --down 4 --up 1 --rtt 600ms --outage 60s` | The call, s | 182, 180, 181 | 180, 179, 181 |
| | Up, MB (9.2 with no outage) | 9.6, 9.8, 9.8 | 9.6, 9.7, 9.6 |
| `--stations 4 --boats 3 --rtt 150ms --keep-on --results 20000` | The worst call, s | 20.5, 22.3, 24.3 | 18.5, 20.1, 21.4 |
| | Down in `sync`, as a share of its allowance | 0.61, 0.57, 0.63 | 0.62, 0.62, 0.61 |
| | Stations' disk writes, MB | 1,742, 1,698, 1,699 | 1,659, 1,606, 1,627 |
| | Boat peak memory, MiB | 422, 411, 416 | **500, 537, 543** |
| `--stations 4 --boats 3 --rtt 150ms --restart` | Boat peak memory, MiB | 256, 278, 258 | **391, 404, 409** |

Only memory is worse. `--restart` starts each boat afresh before its call, so the rise is not just left over from committing. Boats were keeping their sorted edits in memory, which [they no longer do](external-sort.md#full-buffers-stay-in-memory-only-on-stations).
An earlier series of `--one-record` took 18.1, 18.4 and 18.6 s now, with no run of `f704318` beside it. The leads over Dolt and Hyperbee2 were not measured again.

## Builds that settled in rounds
These ran on one machine and its disk, and every answer was right.

### At 20 million records
    bench portcall --binary BUILD --records 20000000 --stations 16 --earlier 3000 --boats 12 --small 10

Stations could use all 32 cores. The slowest of twelve survey calls took 48.8, 47.6 and 49.2 s in the baseline, and 27.9, 27.7 and 27.6 s in `151088d`, with 9.0 MB up and 15.3 down.
The slowest small call took 6.7 to 7.9 s. With `--profile scattered --boats 6`, the slowest call of two bursts took 37.4 and 43.3 s in `fe4475f`; [the journal](scattered-edits.md) says where that time went.

### Rounds against epochs
    bench portcall --binary BUILD --procs 1 --stations 16 --records 2000000 --earlier 100 --boats 6 --small 10 --seed 52817 FLAGS

Before copies moved to the background, the epochs did not make a burst end sooner, and they cost more CPU. The builds ran alternately.

| FLAGS | Build | The slowest large call, s | Station CPU, s |
|---|---|---|---|
| `--hot-species --hot-spot` | Rounds, `f704318` | 24.2, 22.9, 22.1 | 116, 113, 126 |
| | Epochs, `168df6f` | 24.5, 23.6, 22.3 | 134, 130, 115 |
| `--profile scattered` | Rounds, `f704318` | 33.0, 31.5, 26.2 | 237, 159, 150 |
| | Epochs, `996cec4` | 32.4, 31.3, 29.7 | 248, 186, 198 |

### Other cases
On virtual machines of 8 cores: `bench portcall --records 2000000 --stations 8 --earlier 300 --boats 3` and the flags shown. Times are of the worst call.

| Case | Commit | Result | Target |
|---|---|---|---|
| As it is, on three machines | `5443211` | 23.7, 19.8, 22.8 s | |
| `--hot-species`, `--hot-spot`, `--contested`, `--moves` | `5443211` | 23.0, 23.0, 24.0, 22.3 s | no cliff: met |
| `--payload 5000`, on 200,000 records, with 20,000 edits and results | `ed4d344` | 87.5 s, 1.6 s over 1.5 F; 106 kB of disk an edit | met |
| `--one-record`, two boats | `c44600c` | 20.3 s against 19.1; 9.9 MB up against 8.8. At `5443211`, 20.5 s and 9.9 MB | 1.5x: met |
| `--keep-on` | `ed4d344` | 22.6 s; 0.64 of the bytes allowed. At `5443211`, 23.0 s | met |
| `--kill station`, against none | `5443211` | 5.1, 4.0, 6.6 s more over 1.5 F | 5 s: **missed** in two |
| `--kill coordinator` | `5443211` | 3.2, 4.6, 4.1 s more | 5 s: met |
| The same two with `--silent` | `5443211` | 10.9, 4.4 and 8.6, 9.4 s more | 5 s: **missed** |
| `--down 4 --up 1 --rtt 600ms --outage 60s`, one boat | `8558bd4` | 179, 179, 178 s; 9.6 MB up, against 9.1 with no outage. At `5443211`, 181 s and 9.6 MB | 10% sent twice: met |
| `--boats 16 --stations 3 --station-rtt 0` | `ed4d344` | 38.2 s, 13.3 s over 1.5 F: more than 8 cores can carry | |

Bytes down as a share of 2 D + 1 MB, by query shape (`--shape all --boats 7 --edits 20000`, `c44600c`):

| | box | species | time | ids | box and time | species and box | species and time |
|---|---|---|---|---|---|---|---|
| survey | 0.29 | 0.32 | 0.29 | 0.29 | 0.31 | 0.32 | 0.32 |
| scattered | 0.32 | 0.34 | 0.31 | 0.30 | 0.34 | 0.34 | 0.34 |

Those are answers of 70,000 records or more. A window of less than a day can read the whole day, and so can go over; see
[the journal](index-layout.md).

## Sustained calls, with rounds

    bench portcall --records 2000000 --stations 5 --sustain 30m --retention 1m --lead 2m FLAGS

| Run | FLAGS |
|---|---|
| A | `--every 60s --corrections 20` |
| B | `--every 10s --edits 25000 --results 50000 --lead 1m` |
| C | `--profile scattered --every 90s --corrections 30` |
| D | `--every 10s --corrections 20 --sustain 4m --slice 1m --lead 1m` |

Commit `5d76afd`, one run each, on standard links after 3,000 earlier commits. Each run had a virtual machine with 8 cores and
32 GB of memory for its stations, boats, links and checks together; such machines differ in speed by up to a factor of 2.

**In 30 minutes no backlog grew, and every answer was right.** But these runs are **smaller than the target's** 20 million
records and 16 stations, and **don't show the highest rate that stations can sustain**. The rates were chosen to fit a disk
of 32 GB, and D, which has full-size calls at six times A's rate, stops after 4 minutes for that reason. A, C and D also have
fewer corrections than usual (30% for survey, 50% for scattered), as no two boats may correct the same record.

| | A: survey | B: survey | C: scattered | D: survey |
|---|---|---|---|---|
| Calls, and edits in each | 30 x 200,000 | 180 x 25,000 | 20 x 200,000 | 24 x 200,000 |
| Lasting | 30 min | 30 min | 30 min | 4 min |
| Call time, median / worst | 16.6 / 24.2 s | 5.8 / 8.8 s | 22.0 / 26.3 s | 15.5 / 20.6 s |
| Worst time - 1.5 F (target 10 s) | -3.4 s | 5.3 s | -3.1 s | -4.0 s |
| Most runs unsettled at any station | 1 | 1 | 1 | 1 |
| **Calls an hour per station core** | **76** | **408** | **39** | **180** |
| **Disk written per edit**, all stations | **4.9 KB** | **8.0 KB** | **14.5 KB** | **3.7 KB** |
| On all disks, after the load / at the end | 4.4 / 17.4 GB | 4.5 / 14.5 GB | 6.6 / 17.7 GB | 4.4 / 16.0 GB |
| Peak memory, station / boat (target 700) | 570 / 568 MiB | 571 / 312 MiB | 572 / 568 MiB | 571 / 569 MiB |
| Machine busy | 14% | 17% | 16% | 32% |

Station CPU and writes are all that the stations did: three copies, collection, the boats' `keep`, idle time, and answering
the benchmark's `status` every 2 s. So the cost of a call falls as calls come faster: compare A with D.

| Run | Minutes | 0-5 | 5-10 | 10-15 | 15-20 | 20-25 | 25-30 |
|---|---|---|---|---|---|---|---|
| A | median call, s | 14.8 | 15.0 | 16.6 | 18.9 | 19.8 | 18.8 |
| | mean runs unsettled | 0.03 | 0.05 | 0.05 | 0.07 | 0.07 | 0.08 |
| | station CPU, s | 169 | 180 | 209 | 255 | 306 | 300 |
| | on disk, GB | 6.8 | 8.8 | 10.9 | 13.1 | 15.0 | 17.4 |
| | peak memory, MiB | 558 | 564 | 568 | 570 | 570 | 570 |
| B | median call, s | 5.0 | 5.6 | 5.9 | 5.5 | 5.7 | 6.0 |
| | mean runs unsettled | 0.17 | 0.17 | 0.17 | 0.17 | 0.18 | 0.20 |
| | station CPU, s | 210 | 244 | 275 | 283 | 280 | 296 |
| | on disk, GB | 6.7 | 8.4 | 9.9 | 11.6 | 12.7 | 14.5 |
| | peak memory, MiB | 570 | 570 | 568 | 571 | 570 | 571 |
| C | median call, s | 18.4 | 22.0 | 20.2 | 23.9 | 22.0 | 24.0 |
| | mean runs unsettled | 0.05 | 0.06 | 0.07 | 0.11 | 0.09 | 0.09 |
| | station CPU, s | 274 | 261 | 286 | 396 | 333 | 281 |
| | on disk, GB | 10.0 | 10.4 | 12.2 | 14.7 | 15.3 | 17.7 |
| | peak memory, MiB | 570 | 571 | 571 | 572 | 570 | 571 |

- **Disk use doesn't level off.** Most edits are new records, so the atlas more than doubles, and commits are never
  collected. In A, B and C, what stays is 2.2 to 2.8 KB an edit.
- **Calls get slower and dearer as the atlas grows**: by a fifth to a third in time, and in A by three quarters in CPU.
  Some of that is the workload's: A's late answers had up to 510,000 records, and its late boats kept larger areas. Some is
  collection, which on one of A's stations took 1.6 s at first and 6.3 s at the end.
- **A retention of one minute has a price.** A's first five calls, repeated with the default retention, took 140 CPU seconds
  instead of 169, and wrote 3.0 KB an edit instead of 3.9: 129 calls an hour per core.

## One peer, before the store had its own index
Each line is one run, on 32 virtual AMD EPYC cores and a disk that writes about 300 MB/s. **Other work kept the load
average between 25 and 90 throughout**, so wall times are pessimistic, and CPU times vary by a quarter between runs. Counts and
bytes are not affected. Lines marked * are from commit `433ab37`, those marked † from `e1647fa` with the folder in memory, and the others from `29f7202` unless they say so.

### Import
`tidewater import -` on an atlas's only station, from the first byte until all three indexes are built and synced.

| Profile | Records | `GOMAXPROCS` | Time | Records/s | CPU a record | Peak memory | Disk a record | At the peak |
|---|---|---|---|---|---|---|---|---|
| survey | 1 million | 10 | 15.5 s | 65,000 | 33 µs | 572 MiB | 624 B | 1,183 B |
| survey | 5 million | 5 | 74.5 s | 67,000 | 39 µs | 575 MiB | 624 B | 949 B |
| survey* | 10 million | 10 | 126 s | 79,000 | 36 µs | 574 MiB | 624 B | 890 B |
| survey | 50 million | 10 | 508 s | 99,000 | 40 µs | **587 MiB** | 624 B | 879 B |
| scattered | 1 million | 10 | 16.8 s | 60,000 | 38 µs | 571 MiB | 780 B | 1,514 B |
| scattered* | 10 million | 10 | 165 s | 61,000 | 48 µs | 582 MiB | 782 B | 1,274 B |
| scattered | 20 million | 7 | 279 s | 72,000 | 49 µs | 575 MiB | 783 B | 1,269 B |
| scattered† | 50 million | 14 | 488 s | 102,000 | 56 µs | **618 MiB** | 784 B | 1,280 B |

### Merging two versions of 200,000 edits each
Both versions are commits on the imported root. "Settle" applies the second of them to that root. "Diff" merges the two
settled roots; the benchmark checks that applying the second commit to the first root gives the same hash. Bytes are as
stored. Those written include the store's own index whenever it happens to be saved, and chunks that one version has
stored already are not written again.

| Profile | Records | Way | Time | CPU | Chunks read | MB read | Chunks written | MB written |
|---|---|---|---|---|---|---|---|---|
| survey | 1 million | settle | 3.5 s | 7.2 s | 31,081 | 149 | 48,442 | 124 |
| survey* | 10 million | settle | 4.2 s | 12.1 s | 52,477 | 247 | 69,588 | 136 |
| survey | 50 million | settle | 5.9 s | 21.7 s | 79,925 | 355 | 96,172 | 231 |
| survey | 1 million | diff | 1.8 s | 6.7 s | 55,409 | 276 | 21,606 | 45 |
| survey* | 10 million | diff | 1.5 s | 6.9 s | 78,013 | 353 | 8,089 | 10 |
| survey | 50 million | diff | 2.3 s | 11.1 s | 101,317 | 440 | 13,289 | 12 |
| scattered | 1 million | settle | 6.3 s | 19.0 s | 120,563 | 644 | 132,512 | 225 |
| scattered* | 10 million | settle | 26.5 s | 59.7 s | 453,581 | 2,621 | 460,685 | 353 |
| scattered | 20 million | settle | 22.8 s | 89.1 s | 548,252 | 3,094 | 554,295 | 477 |
| scattered† | 50 million | settle | 31.4 s | 139.0 s | 686,431 | 3,631 | 691,498 | 592 |
| scattered | 1 million | diff | 6.4 s | 22.5 s | 194,477 | 1,333 | 122,179 | 182 |
| scattered* | 10 million | diff | 37.6 s | 119.4 s | 794,300 | 5,176 | 202,795 | 254 |
| scattered | 20 million | diff | 31.5 s | 132.1 s | 975,423 | 6,246 | 188,529 | 241 |
| scattered† | 50 million | diff | 38.1 s | 210.6 s | 1,222,270 | 7,366 | 211,444 | 355 |

These predate the store's [own index](scattered-edits.md). On an idle machine, with 10 million records and 5 cores, `tidewater merge` (by diff) went from
3.7 s to 2.1 s for survey, and from 26.6 s to 10.8 s for scattered, between `d04e049` and `4f3ffb8`.

From 10 to 50 million records, a survey merge takes 1.5 times as long by diffing and settling 1.4 times, against a limit
of 2. Scattered edits cost more with size until each has leaves of its own: at 1 million, they touch nearly all there are.

## Filters without an index, under a heavy load
One station holds 20 million records (`fleet gen records --records 20000000 --seed 41`, with each cruise's name added as its `datasetID`), in a folder in memory.
It is restarted before each search, so that it remembers nothing. A new reader asks, over `fleet slowlink -rtt 100ms`. The commit is `c36b250a`.
**Other work kept the load average of the 32 cores between 120 and 155,** so the station got about five of them. There was one run of each.

| Search | Records | Seconds | The station's CPU seconds |
|---|---|---|---|
| `query --dataset` | 4,096 | 2.1 | 10.1 |
| Then another data set | 4,096 | 0.9 | 0.1 |
| `query --event` | 27 | 2.4 | 11.2 |
| `query --min-depth 2500 --max-depth 2500` | 375 | 2.6 | 10.5 |
| `query --taxon`, a genus | 6,210 | **5.6** | 19.3 |
| `summary --by year` | all | 2.5 | 13.1 |
| `summary --by cell:5` of the North Atlantic | | 0.9 | 2.3 |

A genus **misses** the target of 3 s. So did every first scan of a slightly earlier commit at a load of 135 to 240, with 3.4 to 8.1 s.
A scan uses up to 16 cores, and each station of a fleet scans only its own part.
The station stayed under 550 MiB. [The journal](asking-the-shore.md#a-cheaper-first-scan) says where the time goes.

## A data manager's day, under a heavy load
    bin/fleet gen records --records 1000000 --seed 61803 --profile scattered >records.ndjson
    GOMAXPROCS=4 TMPDIR=/dev/shm tools/bench/days-work.sh BUILD alone records.ndjson     # or socket, or http

A boat that keeps all of a million records works on all of them, and then imports 1.5 million taxa. Settling ashore is not timed. The commit is `a1b6f861`.
Each cell has one run with each command alone, one through the socket of a serving boat, and one over HTTP. They ran together, **at a load average of 100 to 275 on 32 cores,**
so the CPU seconds say more than the seconds. The last column is for the 53,176 published Argos tracks and 10,000 taxa, with each command alone.

| Step | CPU seconds | Seconds | Peak MiB | Argos: CPU seconds |
|---|---|---|---|---|
| `import` | 17.5, 17.2, 17.4 | 16.8, 16.5, 14.9 | 584 | 1.13 |
| `sync --to-file` of that | 0.4, 0.5, 0.6 | 0.7, 0.7, 1.2 | 584 | 0.02 |
| `sync --from-file`, on another boat | 8.2, 8.2, 9.2 | 9.1, 9.4, 9.8 | 556 | 0.42 |
| `export` as NDJSON | 3.0, 3.7, 4.0 | 4.3, 5.6, 7.1 | 161 | 0.16 |
| as CSV | 6.1, 6.8, 7.0 | 7.3, 8.4, 9.2 | 178 | 0.33 |
| as GeoJSON | 4.5, 4.8, 6.0 | 4.9, 5.0, 6.5 | 198 | 0.30 |
| as GeoParquet | 11.1, 11.5, 10.9 | 13.8, 13.1, 12.8 | 526 | 0.53 |
| as an archive | 10.9, 11.6, 10.5 | 12.6, 13.2, 12.6 | 513 | 0.50 |
| `import --dry-run` of the archive | 14.8, 18.8, 15.9 | 14.6, 16.0, 15.7 | 586 | 0.80 |
| `update --dry-run` of all | 1.2, 1.1, 1.2 | 1.3, 1.1, 1.3 | 583 | 0.09 |
| `update` of all | 5.3, 5.3, 5.3 | 3.4, 3.2, 2.8 | 570 | 0.31 |
| `diff --stat` of that | 5.7, 5.6, 5.6 | 3.6, 3.5, 3.7 | 560 | 0.36 |
| Its `revert` | 22.1, 22.2, 21.9 | 25.7, 24.8, 24.6 | 583 | 1.46 |
| `import --update` of a column | 9.7, 10.5, 10.1 | 7.8, 8.2, 7.8 | 586 | 0.60 |
| Its `revert` | 28.2, 27.8, 27.4 | 43.4, 39.1, 41.7 | 584 | 1.54 |
| `delete` of all | 6.1, 6.1, 6.2 | 9.6, 7.9, 7.9 | 583 | 0.32 |
| Its `revert` | 26.5, 27.1, 26.7 | 56.5, 54.3, 57.6 | 580 | 1.50 |
| `taxa import` | 16.0, 18.3, 17.9 | 32.8, 32.4, 34.5 | 589 | 0.11 |

All stay under the limit of 700 MiB. [The journal](speed-of-files.md#every-interface) has the same steps on the page and from Go.

## Earlier runs against Dolt and Hyperbee2
- **Earlier runs were worse.** At `37dd1aa`, under loads of 13 to 200, the ratios were 4.1 to 5.8 for import, 2.8 to 3.0 for merging `survey` and 2.4 for merging
  `scattered`: all **missed** but one import. (Dolt's `scattered` times were from a separate run, killed for lack of memory before its check.)
- Merges have gained since from [the store's index](scattered-edits.md), but the machine matters as much: the same Dolt then took 16.7 and 84.7 s to merge.
  Tidewater's imports took 114 to 159 s then, and 80 to 108 s at `8015b57` (load 15 to 33); **no known change explains the gain**.
- The bytes ratio is lower in a smaller database: for `survey` at 1 million records it was 8.5 (74.1 MB against 8.7 MB, on an
  earlier commit).
- Dolt's ways to import were compared on 400,000 `survey` records, at a load near 75. Rows and then indexes took 31 s; indexes
  first, 41 s. `LOAD DATA`, `--replace-table` and `GOGC=400` were within 7% of the first. A `gc` before the push made the
  push 5% larger (`scattered`), so there is none.
- Against Hyperbee2, at `39a7b3c` and a load of 10 to 24, the ratios were 6.8 to 8.6, and Tidewater received 0.9 MB less than at `5443211`.

## 250 stations at `312688d4`
Commit `312688d4` ran on 250 of [the usual stations](../docs/scale.md), with all 200 million records but only 540 boats. The sequencer's core was full
throughout, mostly with the test network, and the loss of power left one group with a single custodian.
[The journal](after-the-full-size.md) has what each of those cost.

| Median / worst, s | Large calls | Small calls | Target |
|---|---|---|---|
| A burst | 82 / 89 | 11 / 15 | 35 and 3 for the worst: **missed** |
| A burst with `sync FILTERS` | 124 / 131 | 15 / 18 | 30 and 3: **missed** |
| A burst in which 25 stations lose power for 50 s | 139 / 146 | 61 / 74 | 10 more: **missed** |

The load took 945 s, at 212,000 records a second. No station passed 591 MiB, none of these calls failed, and no answer was wrong.

## 250 stations, each root made once
These two runs had [the usual machines](../docs/scale.md), but the boats shared a few of eight cores.

The commit is `7666d2a8`. There were four copies, and 90 boats on each of six machines of eight cores. Half of the records have random ids, and scattered corrections fall among all of those.
A burst is 80 survey and 20 scattered calls in ten seconds, with 20 small ones among them. The phases ran in this order on one fleet, so the atlas grew from 200 to 333 million records.

    bench scale run --phases up,load,burst,filters,power,move,slow-thin,silent,cut,steady,end --steady-for 2m \
        --boats 90 --ageing 100 --small-site b --shape ...
    bench scale run --take 2 --phases herd,burst --herd 150 ...

| Phase | Large calls, s | Small calls, s | Target for the worst |
|---|---|---|---|
| **A burst, on 200 million records** | **48 / 57** | 4.0 / 5.5 | 35 and 3: **missed** |
| With `sync FILTERS` | 43 / 51 | 3.2 / 6.1 | 30 and 3: **missed** |
| A tenth of the stations lose power for 45 s. [A whole group was among them](a-tenth-loses-power.md#a-later-run-lost-a-whole-group) | 124 / 133 | 55 / 69 | 10 more: **missed** |
| One station has a tenth of its CPU, and another 1 Mbit/s | 67 / 82 | 12.5 / 20.1 | 5 and 3 more: **missed** |
| The sequencer is paused | 60 / 69 | 5.8 / 11.9 | 10 more: **missed** by large calls |
| A site is cut off for 50 s | 71 / 122 elsewhere, and 142 in that site | 4.7 / 8.4 | 10 more: **missed** by large calls |
| 200 calls a minute, for two minutes | 154 / 229. One more had not ended at the step's limit | | No growing backlog, and p99 under 45: **missed** |
| 150 boats ask for a new root and one query of 250,000 records | 12.4 / 15.5 | | 30: met, but the target is for 3,750 boats |
| **A burst again, on 333 million** | **59 / 73** | 3.9 / 7.1 | **missed** |

| What | Result | Target |
|---|---|---|
| Load | 472,000 records/s: 424 s, and 98 s more for the copies | 600,000: **missed** |
| A large call's cost ashore, in the first burst and the last | 51 and 88 s of CPU, 430 and 540 MB between stations, 0.9 and 1.3 GB written | |
| A large call's download, at most | 1.26 times its bound, in the last burst | 2 D + 1 MB: **missed** there |
| What the busiest station sent to the 150 boats | 3.6 times the mean | 3: **missed** |
| A station's peak memory | 661 MiB | 700: met |
| After the steady load | All 790 peers at one root, whose log has all 1,763 acknowledged commits. `verify --ashore --all-copies` passes in 140 s | met |

The judge checked 1,392 answers with 277 million records, and the promise checker the boats that edited the same records during the loss of power and the cut. Raw: [the report](reports/250-stations.txt).

- [The design before](#the-run-that-took-83-s) took 60 / 83 s for a burst, with three copies, on 239 million records. Three copies were not run again.
  Each run had other machines, and their speeds differ, so part of the difference may be theirs.
- **The fleet settled about 90 large calls a minute.** Under 200, calls without a root rose from 164 to 303 in a minute, and the last of 400 had its root after 285 s.
- Each burst with a fault began while the copies of the one before were unfinished, and on a larger atlas than the first. Both add to what the fault seems to cost.
- Why the last burst was slower and dearer than the first was not traced. [What bounds the first](rehearsal.md#what-bounds-it).

## 26 stations, each root made once
The commit is `d6473f84`, with three copies, 20 million records and 48 boats. A burst is ten large calls in ten seconds, and ten small ones.

    bench scale run --phases up,load,burst,power,move,slow,silent,steady,end --records 20000000 --boats 12 --burst 10 --small 10 \
        --ageing 20 --probes 4 --giants 1 --rate 15 --steady-for 2m --small-site b --shape ...

| Phase | Large calls, s | Small calls, s |
|---|---|---|
| A burst | 22.4 / 27.5 | 2.6 / 3.9 |
| Two stations lose power | 28.5 / 34.6 | 2.8 / 5.6 |
| One has a tenth of its CPU | 26.7 / 36.1 | 2.8 / 4.2 |
| The sequencer is paused | 31.0 / 41.5 | 3.2 / 8.2 |
| 15 calls a minute, for two minutes | 21.9 / 41.8 | |

With the slow CPU and the paused sequencer, the worst call had an answer of two to three times the usual size. The next worst took 29.9 and 36.4 s.
Two minutes are too few to show that the fleet keeps up. The load ran at 80,000 records/s, and its copies took 69 s more. Raw: [the report](reports/26-stations.txt).

## The first two rehearsals on 250 stations
### The first
There were four copies, and 90 boats on each of six machines of eight cores. Half of the records have random ids, and scattered corrections fall among all of those.
A burst is 80 survey and 20 scattered calls in ten seconds, with 20 small ones among them. All peers were restarted with the second commit a minute and a half before its first burst.

    bench scale run --phases up,load,burst,filters,power --boats 90 --ageing 100 --small-site b --shape ...
    bench scale run --take 2 --restart --phases move,burst,slow-thin ...
    bench scale run --take 3 --phases end ...

| Phase | Commit | Large calls, s | Small calls, s | Target for the worst |
|---|---|---|---|---|
| A burst | `2c564f2e` | 72 / 90 | 3.2 / 11.8 | 35 and 3: **missed** |
| | `e7727294` | **69 / 88** | 4.2 / 8.1 | **missed** |
| With `sync FILTERS` | `2c564f2e` | 84 / 97, when the phase's time ran out for seven calls | 27.5 / 39.1 | 30 and 3: **missed** |
| A tenth of the stations lose power for 45 s | `2c564f2e` | 152 / 206 | 56 / 64 | 10 more: **missed** |
| One station has a tenth of its CPU, and another 1 Mbit/s | `e7727294` | 72 / 97 | 3.4 / 9.8 | 5 more: **missed**. 3 more: met |

| What | Result | Target |
|---|---|---|
| Load, at `2c564f2e` | 250,000 records/s. It was stopped at 196 million | 600,000: **missed** |
| A large call's cost ashore | 64 to 66 s of CPU, 460 to 510 MB between stations, 1.1 to 1.2 GB written | |
| A station's peak memory | 633 MiB | 700: met |
| The end | All 790 peers at one root, whose log has all 1,328 acknowledged commits. `verify --ashore` passes on 261 million records | met |
| `verify --all-copies` | It exited 3, as one station's machine was lost while it ran. The cause of that loss is not known | **not shown** |

The judge checked 593 answers with 106 million records, and the promise checker the boats that edited the same records during the loss of power. Raw: [the report](reports/250-stations-first.txt).

- **A burst is no faster than with [the design before](#the-run-that-took-83-s),** which had three copies and took 60 / 83 s. Three copies were not run again.
- At `2c564f2e` one station hung, at some time before the loss of power, through a deadlock that is fixed. Two replays for it were still running when that burst began.
- Healthy stations were benched as slow, up to five in a burst without a fault. That did not spread.
- **Steady load, a silent sequencer, a site cut and the herd were not run.**
- Read from outside during the first burst, the median machine used 43% of its core, and the sequencer's 93%.

### The second
The commit is `63ded7ef`, on a new fleet of the same shape. The judge checked 606 answers, and all were right. The last check of the log and the copies was not run. Raw: [the report](reports/250-stations-second.txt).

| Phase | Large calls, s | Small calls, s |
|---|---|---|
| A burst | 81 / 93 | 4.2 / 6.5 |
| With `sync FILTERS` | 76 / 84 | 7.3 / 11.3 |
| The sequencer is paused. It reached 869 MiB when it woke | 72 / 107 | 5.0 / 14.1 |
| 150 boats ask for one query of 560,000 records. One station sent 6.5 times the mean | 38 / 51 | |
| 200 calls in one minute | Only 96 had ended when the time ran out, after 188 s | |

The load ran at 299,000 records a second. Read from outside nine minutes into it, the median machine used 91% of its core.

### The third
The commit is `7666d2a8`. There were four copies, and 90 boats on each of six machines of eight cores. Half of the records have random ids, and scattered corrections fall among all of those.
A burst is 80 survey and 20 scattered calls in ten seconds, with 20 small ones among them. The phases ran in this order on one fleet, so the atlas grew from 200 to 333 million records.

    bench scale run --phases up,load,burst,filters,power,move,slow-thin,silent,cut,steady,end --steady-for 2m \
        --boats 90 --ageing 100 --small-site b --shape ...
    bench scale run --take 2 --phases herd,burst --herd 150 ...

| Phase | Large calls, s | Small calls, s | Target for the worst |
|---|---|---|---|
| **A burst, on 200 million records** | **48 / 57** | 4.0 / 5.5 | 35 and 3: **missed** |
| With `sync FILTERS` | 43 / 51 | 3.2 / 6.1 | 30 and 3: **missed** |
| A tenth of the stations lose power for 45 s. [A whole group was among them](a-tenth-loses-power.md#a-later-run-lost-a-whole-group) | 124 / 133 | 55 / 69 | 10 more: **missed** |
| One station has a tenth of its CPU, and another 1 Mbit/s | 67 / 82 | 12.5 / 20.1 | 5 and 3 more: **missed** |
| The sequencer is paused | 60 / 69 | 5.8 / 11.9 | 10 more: **missed** by large calls |
| A site is cut off for 50 s | 71 / 122 elsewhere, and 142 in that site | 4.7 / 8.4 | 10 more: **missed** by large calls |
| 200 calls a minute, for two minutes | 154 / 229. One more had not ended at the step's limit | | No growing backlog, and p99 under 45: **missed** |
| 150 boats ask for a new root and one query of 250,000 records | 12.4 / 15.5 | | 30: met, but the target is for 3,750 boats |
| **A burst again, on 333 million** | **59 / 73** | 3.9 / 7.1 | **missed** |

| What | Result | Target |
|---|---|---|
| Load | 472,000 records/s: 424 s, and 98 s more for the copies | 600,000: **missed** |
| A large call's cost ashore, in the first burst and the last | 51 and 88 s of CPU, 430 and 540 MB between stations, 0.9 and 1.3 GB written | |
| A large call's download, at most | 1.26 times its bound, in the last burst | 2 D + 1 MB: **missed** there |
| What the busiest station sent to the 150 boats | 3.6 times the mean | 3: **missed** |
| A station's peak memory | 661 MiB | 700: met |
| After the steady load | All 790 peers at one root, whose log has all 1,763 acknowledged commits. `verify --ashore --all-copies` passes in 140 s | met |

The judge checked 1,392 answers with 277 million records, and the promise checker the boats that edited the same records during the loss of power and the cut. Raw: [the report](reports/250-stations.txt).

- [The design before](#the-run-that-took-83-s) took 60 / 83 s for a burst, with three copies, on 239 million records. Three copies were not run again.
  Each run had other machines, and their speeds differ, so part of the difference may be theirs.
- **The fleet settled about 90 large calls a minute.** Under 200, calls without a root rose from 164 to 303 in a minute, and the last of 400 had its root after 285 s.
- Each burst with a fault began while the copies of the one before were unfinished, and on a larger atlas than the first. Both add to what the fault seems to cost.
- Why the last burst was slower and dearer than the first was not traced. [What bounds the first](rehearsal.md#what-bounds-it).

## Many machines, with copies in the background
These runs had three copies, [the same machines](../docs/scale.md), and the scenario's earlier phases and targets.

### One burst on 26 stations
Ten large calls in ten seconds, on 20 million records. The five runs are of successive builds [that make copies in the background](background-copies.md#measurements), so they are not repeats. The first is `bb1ca55`, and the others' commits were not noted.

| | Result | Target |
|---|---|---|
| Survey calls, s (F is about 15.5) | 34.3 / 41.6, 30.8 / 43.3, 29.9 / 42.3, 30.3 / 45.6, 26.3 / 34.7 | 1.5 F + 10: **missed** |
| Scattered calls, s | about 37 / 41 to 47 | |
| The worst small call, s | 3.2 to 6.5 | 3: **missed** |
| A lone call, s | 19.0 | |
| Loading, records/s | 66,000 | 100,000: **missed** |

The machines were 55 to 64% busy, and no station passed 580 MiB. The stations' CPU bounds a call, and moving bytes takes most of that.

### The run that took 83 s
This is one run of `edc8032`, with 300 boats, 60 to a machine of eight cores. Half of the records have random ids, and scattered corrections fall among all of those.

    bench scale run --phases up,load,calls,end --records 200000000 --boats 60 --load-over 120s --calls 200 --burst 100 --small 40 --ageing 300 --shape ...
    bench scale run --take 2 --phases faults,end --fault-calls 100 ...
    bench scale run --take 3 --phases calls --calls 100 --small 20 --ageing 20 ...

| Phase | Result | Target |
|---|---|---|
| Load | 711 s, or 281,000 records/s, and 37 s more for the copies. No epoch failed. The fullest station holds 1.31 times the mean. The checkpoint lagged by up to 173 s | It ends, and 1.5: met |
| **One burst** of 80 survey and 20 scattered calls (take 3) | **60 / 83 s** for survey calls, 60 s over 1.5 F. Scattered calls took 63 / 81 s | 10 and 15 s over: **missed** |
| 20 small calls among them | 3.9 / 8.2 s | 3: **missed** |
| **Two bursts,** a minute apart (take 1): the first | 60 / 117 s. The calls that miss the burst's main epoch share the next with the second burst | **missed** |
| The second, with `sync FILTERS` | 110 / 119 s. The query itself takes 0.6 s, in place of 6.2 | **missed** |
| 40 small calls among them | 4.6 / 29.0 s | 3: **missed** |
| The large calls' bytes | Up 0.41 and down 0.54 of the bounds, at most | met |
| A large call's cost ashore | 67 to 74 s of CPU, 560 to 580 MB between stations, 1.0 to 1.1 GB written. The stations' machines were 56% busy, and the busiest 88% | |
| A burst of 100, in which 25 stations are killed from its 30th second on, and started again at its 123rd | 209 / 225 s. **A whole group of custodians was among them,** so 99 calls were still waiting when they came back. No call failed, and all were fresh | Every call ends: met |
| The end, before and after those faults | All 550 peers at one root; `verify --ashore --all-copies` passes in 62 and 67 s, on 226 and 239 million records; all 940 acknowledged commits of the large and small calls are in the log | met |

The judge checked 460 answers with 78 million records, and the promise checker 633 commits and 1,990 queries of the boats that edit the same records during the faults.
No station passed 649 MiB. Raw: [the report](reports/250-stations-background-copies.txt). [The journal](large-fleet.md) has the design that this size needs.

- **These 250 stations can't take 100 calls a minute.** Two bursts took three minutes, and their copies most of another.
- The stations' folders were not on the disks that lose unsynced writes, so the kills did not test `fsync`.
- The herd, the idle phase, the lone calls and a site cut were not run. No reading of CPU or memory was taken from outside the machines.
- The test network is said to delay the first packets between two machines once it has more than 256. Takes 1 and 2 had 256, and take 3 had 257. Whether that switched the delay on was not checked.

### Ten calls a minute for 30 minutes
The target is that neither the backlog nor the checkpoint lag grows. **It is missed.** 26 small stations kept up for ten minutes, and then fell
behind, until calls took four minutes. No call failed, and no answer was wrong. The calls grew the atlas from 20 to 69 million records.

This is one run of `ae81499`, with 26 stations, and 352 boats, 16 to a machine. The retention was the default, so no old root was collected.

    bench scale run --phases up,load,calls,end --records 20000000 --boats 16 --calls 300 --burst 10 --small 48 --small-site b \
        --ageing 40 --chore-limit 6m --boat-env GOMEMLIMIT=450MiB --shape ...

| Minutes | 1-5 | 6-10 | 11-15 | 16-20 | 21-25 | 26-30 |
|---|---|---|---|---|---|---|
| Large calls without a root at a minute's end, at most | 0 | 0 | 10 | 20 | 20 | **30** |
| Checkpoint lag of any station, at most, s | 49 | 59 | 62 | 81 | 110 | **118** |
| Runs in any station's inbox, at most | 5 | 5 | 5 | 7 | 10 | **13** |
| Large calls, median / worst, s | 34 / 40 | 41 / 48 | 67 / 104 | 136 / 197 | 148 / 172 | 189 / 248 |
| The same with `sync FILTERS` | 32 / 41 | 36 / 54 | 58 / 84 | 114 / 142 | 108 / 217 | 199 / 247 |
| Small calls, median / worst, s | 3.0 / 4.4 | 3.6 / 5.9 | 4.4 / 7.4 | 5.4 / 14.9 | 8.7 / 23.3 | 6.5 / 28.0 |

| Over the whole run | Result | Target |
|---|---|---|
| 120 survey calls, p50 / p99 | 74 / 244 s; the p99 of time - 1.5 F is 217 s (F is 16.6) | 10: **missed** |
| 120 with `sync FILTERS` | 103 / 242 s; 215 s over 1.5 F | 1.25 F + 5 s: **missed** |
| 30 scattered calls, and 30 with `FILTERS` | 93 / 205 and 99 / 238 s; 183 and 212 s over 1.5 F | 15: **missed** |
| 48 small calls | 4.4 / 28.0 s | 3: **missed** |
| The large calls' bytes | Up 0.50 of the bound at most. Down, one call with `FILTERS` took 1.16 of it, and the others were within it | **missed** once |
| A large call's cost ashore | 77 s of CPU, 553 MB between stations, 1.1 GB written | |
| A station | 21 s of CPU a minute, on a machine that was 71% busy. At most 575 MiB, and 618 afterwards. The mean disk went from 2.8 to 13.2 GB, and the fullest to 14.0 | |
| After the last call | The copies took 92 s more. **Four stations were not quiet after six minutes,** which the report counts as failures; the cost above leaves out the rest of their work | |
| The load | 348 s, 57,000 records/s, and 61 s more for the copies | 100,000: **missed** |
| The end | All 378 peers at one root; `verify --ashore --all-copies` passes in 198 s; all 740 acknowledged commits are in the log | met |

The judge checked 348 answers with 51 million records. Raw: [the report](reports/30-minutes.txt), which has every minute, and [its summary](reports/30-minutes.json).

- **The later calls are not the standard ones.** No two calls may correct the same record, so from the tenth minute survey calls had none left, and 165 only added records.
  The backlog began at about that time. This run can't tell that cause from the growth of the atlas.
- **Boats that shared a core did not set these figures.** No two calls of a burst were on one machine, and the boats' machines were 13% busy. Nearly all of a slow call is in `sync`.
- Alternate bursts have `FILTERS`, and a call's time depends mostly on the epoch that it caught. So the two rows don't measure what `FILTERS` gains.

[The journal](background-copies.md#thirty-minutes-of-calls) says what the stations' logs show.

## 250 stations, with copies on the boat's path
This is the build before [copies went into the background](background-copies.md). It gave only a tenth of the records random ids (`--random-ids 10`), and so did the run on 100 machines below.
That makes its load and its scattered calls much cheaper than those of [the run that took 83 s](#the-run-that-took-83-s). [The journal](epochs.md#measurements) says where its time went.

250 stations, each alone on a virtual machine of one core and 4 GiB, at 200 Mbit/s; 370 boats, five to such a machine, at 50/10 Mbit/s. Four sites, round trips
of 50 to 300 ms, 0.5% loss, 1,500-byte packets. Each row is one run, on one fleet that was restarted with newer builds. Pairs are the median and the worst.

    bench scale run --records 200000000 --calls 100 --burst 100 --small 20 --ageing 300 ...

| Phase | Commit | Result | Target |
|---|---|---|---|
| Load, all 370 boats at once | `9afa273` | 513 s, 390,000 records/s. No epoch failed. The fullest station holds 1.21 times the mean | It ends, and 1.5: met |
| A lone call | `9afa273` | 20.9 s (F is 15.6) | |
| A burst of 80 survey and 20 scattered calls | `9afa273` | 101 / 116 s | 1.5 F + 10 s: **missed** |
| | `86a2bc3` | 76 / 117 s | **missed** |
| | just before `168df6f` | **79 / 89 s**, 65 s over 1.5 F | **missed** |
| The same with `sync FILTERS` | the same | 75 / 97 s. The query itself takes 0.7 s, in place of 5.7 | **missed** |
| 20 small calls among them, in those four runs | | 10.3 / 15.1, 5.9 / 9.0, 5.4 / 13.1 and 4.5 / 14.5 s | 3: **missed** |
| The large calls' bytes | | Up 0.40 and down 0.50 of the bounds, at most | met |
| Two bursts of 50. In the first, two stations lose power for 45 s; in the second, the sequencer does for 38 s | just before `168df6f` | 75 / 175 s. No call failed, and all were fresh | |
| The end | the same | All 620 peers at one root; `verify --ashore` passes on 265 million records in 24 s; all 1,311 acknowledged commits are in the log | met |

The medians are of the survey calls. The judge checked 581 answers with 99 million records, and the promise checker 1,178 commits and 3,596 queries of the
boats that edit the same records during the faults. No station passed 574 MiB. The herd, the idle phase and a site cut were not run. Raw: [the report](earlier-figures/250-stations.txt).

When a core of these machines is saturated, Tidewater gets about a third of it. The test network's tunnel and the host take the rest.

## 100 machines, before epochs
This was measured on [rounds](settling-rounds.md), which epochs have replaced. [The journal](epochs.md#measurements) has both side by side at this size.

26 stations, each alone on a virtual machine of one core and 4 GiB, at 200 Mbit/s; 370 boats, five to such a machine, each at 50/10 Mbit/s and with
`GOMEMLIMIT=450MiB`. Four sites, round trips of 50 to 300 ms, 0.5% loss, 1,500-byte packets. Each figure is from one run, on one fleet that
was restarted with newer builds between phases. Such machines differ in speed by up to a factor of 2.

    bench scale run --records 20000000 --load-over 60s --calls 50 --burst 10 --small 25 --fault-calls 20 ...

| Phase | Commit | Result | Target |
|---|---|---|---|
| Load | just before `1b746b2` | 425 s, 47,000 records/s. The fullest station holds 1.11 times the mean | 1.5: met |
| Idle | the same | A boat: 0.3% of a core, 16 B/s, 35 MiB. A station sent 0.75 kB/s, but was still checking its new copies, with a third of its core: its idle CPU is **not measured** | |
| A lone call | the same | 23.2 s (F is 15.5); 49 s of station CPU, 633 MB written | |
| Ageing | `4bd11a4` | 3,000 commits from different boats in 46 s; a sync took 2.6 s, p99 5.0 | |
| 40 survey calls, ten large calls a minute | `4bd11a4` | Median 74 s, worst 103 s; 79 s over 1.5 F | 10: **missed** |
| 10 scattered calls among them | `4bd11a4` | Median 82 s, worst 99 s; 73 s over | 10: **missed** |
| Their bytes | `4bd11a4` | Up 0.40 and down 0.50 of the bounds, at most | met |
| 25 small calls among them | `4bd11a4` | Median 3.8 s, worst 7.5 s | 3: **missed** |
| Herd, one query | `4bd11a4` | p99 46 s. The busiest station sent 1.3 times the mean | 20: **missed**; 3: met |
| Herd, different queries | `4bd11a4` | p99 67 s; 1.5 times the mean | 20: **missed**; 3: met |
| 20 calls through a power loss of 3 stations and a site cut of 45 s | `4bd11a4`, then `84d1782` | No promise broken, but **15, and then 10, had not ended** at the scenario's limit, 270 s after the first began. All settled later | |
| The end | both | All 396 peers at one root; `verify --ashore` passes on 32 million records in 26 s; all 3,489 acknowledged commits are in the log | met |
| Cost from 20 to 200 million records | | **Not measured**, so it has no plot | 2x |

The judge checked 832 answers with 179 million records, and the promise checker 1,850 commits and 5,788 queries of the boats that
edit the same records during the faults. No station passed 573 MiB. Raw: [the report](earlier-figures/100-machines.txt) and [its summary](earlier-figures/100-machines.json).

![The time of a call](earlier-figures/latency.svg)

Calls that the limit cut off are drawn at the time when it did.

![The load on each station](earlier-figures/stations.svg)

### What set the figures
- **The test network.** Its tunnel runs on each machine's one core, at about 60 ms for each MB. In 40 s of the bursts a station had 25% of its core, the tunnel
  25%, the host took 12%, and 28% was idle between the stages of rounds. A call moves 640 MB between stations and takes 40 s of their own CPU.
  That CPU alone is 15 s a burst on every station, so even a free network would leave the target in doubt.
- **Boats sharing a core.** In the herd with one query a boat used 3.6 s of CPU, so five of them needed 18 s before the tunnel's share. Their machines were 70% busy.
- Scattered corrections fall only among the tenth of the records that have random ids.

These shares are the machines' own counts. The one reading from outside was taken just after the run, and says little: a median of 10% of
CPU and 47% of memory, with the page cache, and the busiest at 100% of each.

## The real fleet, by arithmetic from the 100 machines
This is arithmetic from the 100 machines, for 3 billion records and 4,000 boats that each call once a week, one in five with scattered edits.
Costs for each call will be higher at that size, by a factor that is not known.

| | From | Comes to |
|---|---|---|
| Disk for the records | 2.9 kB a record over all stations, with the trees that loading left | 9 TB |
| Disk each month | 0.9 GB written a call, 17,000 calls | Up to 16 TB. After the 30 days of retention, what stays is the new records and the commits: about 5 TB |
| Station CPU, on average | 40 s a call | A third of a core |
| Stations for 100 calls in one minute, settled in 15 s | 4,000 s of CPU and 64 GB between stations | 270 cores and 34 Gbit/s, for instance 34 stations of 8 cores and 1 Gbit/s |

So bursts decide the size, and a few large stations suit the design better than many small ones: every station pulls rows from every other in each large epoch.
**The first thing to break is likely to be the sequencer's one core,** as it lists and hands out every segment that an epoch changes. At 3 billion records that may be 700,000.

## Every run of the benchmarks, up to `6fd92925`
Each table names the commit that was measured. Of the port calls, only the first table is of builds that make each root twice. The commands belong to [`bench`](../tools/README.md), as it was then.

### The port call
A boat's clock runs from link up, through `sync` with 200,000 edits, to the last record of a cold query for about 200,000. A small call has 1,000 edits and 2,000 results, at 150 ms.
Boats have 50/10 Mbit/s, round trips of 50-300 ms and 0.5% loss, packet by packet, and stations are 50-300 ms apart. U and D are the `zstd -3` sizes of the edits and of the answer,
and the link floor F is U / uplink + D / downlink. A pair such as 20.0 / 24.0 is the median and the worst call, and commas separate runs.
[The benchmark](../tools/bench/portcall/README.md) checks every answer against an independent model, and all were right.

Two builds in a table took turns, and a ratio is of their medians. A target without a unit is such a ratio. Unless a section says otherwise, the machine was a virtual one of 32 AMD EPYC cores
that ran only benchmarks. The links between stations had no loss and no limit on rate, and other cores carried the packets. **So the network doesn't cost what it would,** nor does the disk
where the folders were in memory (`TMPDIR=/dev/shm`). Where [separate machines](../docs/scale.md) give worse figures, those decide. "In all" ends when every copy is made and the stations are idle, and includes the queries.

#### A burst
    sudo bin/bench portcall --binary BUILD --case burst --small 10

Eight large and ten small calls meet at 16 stations of one thread, which hold 5 million records on disk. Each run had the whole machine. F is 15.5 s.

| | `d3ab02e9` | `6fd92925` | Ratio |
|---|---|---|---|
| The slowest call, s | 30.7, 32.7, 30.4 | 27.1, 24.9, 23.4 | 0.81 |
| The slowest small call, s | 4.03, 4.01, 3.40 | 3.34, 3.12, 3.33 | 0.83 |
| Station CPU until the root, s | 193, 194, 148 | 142, 137, 116 | 0.71 |
| Station CPU in all, s | 253, 254, 208 | 205, 190, 172 | 0.75 |
| Between stations, MB | 1,933, 1,932, 1,849 | 1,927, 1,866, 1,851 | 0.97 |
| Written, MB | 4,221, 4,090, 4,178 | 4,023, 4,020, 3,818 | 0.96 |
| A boat's peak MiB | 394, 410, 396 | 511, 505, 515 | 1.29 |

These builds made each root once:

| | `5e6d719c` | `7666d2a8` | Ratio | Target |
|---|---|---|---|---|
| The slowest call, s | 22.0, 24.5, 22.7 | 20.8, 21.6, 21.4 | 0.94 | 0.75: **missed** |
| The median call, s | 20.3, 20.5, 19.5 | 19.4, 18.8, 17.3 | 0.93 | |
| The slowest small call, s | 3.07, 2.69, 3.14 | 2.58, 2.68, 2.67 | 0.87 | 2 s: **missed** |
| Station CPU until the root, s | 92.4, 123, 109 | 66.4, 77.6, 83.6 | 0.71 | 0.5: **missed** |
| Station CPU in all, s | 181, 209, 201 | 131, 145, 151 | 0.72 | 0.5: **missed** |
| Between stations, MB | 2,617, 2,904, 2,975 | 1,888, 1,934, 1,950 | 0.67 | 0.7: met |
| Disk at rest, MB | 16,395, 16,317, 16,770 | 13,705, 14,127, 13,975 | 0.85 | 1.1: met |
| A boat's MB up | 8.85, 8.82, 8.88 | 8.85, 8.88, 8.90 | 1.00 | 1: met |
| A boat's MB down | 13.1, 13.1, 13.1 | 13.1, 13.1, 13.1 | 1.00 | 1: met |
| A boat's peak MiB | 377, 385, 384 | 394, 395, 389 | 1.03 | 700 MiB: met |
| A station's peak MiB | 572, 574, 572 | 570, 570, 571 | 1.00 | 700 MiB: met |

- **The slowest call** is [a chain](the-critical-path.md): about 9.5 s of upload at 300 ms, 5 to 6 s ashore, and a query of about 4 s. Only work that overlaps the upload, or more connections, would shorten it much.
- **A small call** is nearly all round trips, [six of them ashore](replacing-the-sequencer.md#small-calls-nothing-was-gained).
- **CPU until the root** is a quarter less when a burst settles in one epoch than in two, but the median call then takes 2 s longer.
  **CPU in all** adds the queries, the copies and [their checks in idle spells](copies.md#the-price). These runs were not profiled.

#### Filters, scattered edits and a lone call
    sudo taskset -c CORES bin/bench portcall --binary BUILD FLAGS

**These cases shared the machine, each on cores of its own.** The first had 22, and followed the faults below. The other three ran at once, on 13, 11 and 8.
All but the scattered burst had their folders in memory. None has small calls.

| `--case burst --prefetch`: each call uses `sync FILTERS` | `5e6d719c` | `7666d2a8` | Ratio | Target |
|---|---|---|---|---|
| The slowest call, s | 20.0, 19.1, 19.3 | 16.6, 17.6, 16.9 | 0.88 | 0.6: **missed** |
| The median call, s | 15.4, 15.8, 15.6 | 13.5, 16.3, 13.7 | 0.88 | |
| Station CPU until the root, s | 141, 128, 119 | 88.3, 74.7, 82.1 | 0.64 | 0.5: **missed** |
| Station CPU in all, s | 179, 168, 154 | 133, 124, 124 | 0.74 | 0.5: **missed** |
| Between stations, MB | 2,653, 2,698, 2,652 | 1,814, 1,784, 1,846 | 0.68 | 0.7: met |

Against the older build's burst without filters, the slowest call's ratio is 0.74, which misses too. The query takes 0.6 s, so the upload and the epoch are nearly all that is left.

| | `5e6d719c` | `093b4205` | Ratio | Target |
|---|---|---|---|---|
| **`--case burst,scattered`** | | | | |
| The slowest call, s | 29.4, 28.1, 28.0 | 24.3, 23.0, 24.1 | 0.86 | |
| Station CPU until the root, s | 148, 138, 137 | 78.0, 77.1, 84.3 | 0.57 | 0.5: **missed** |
| Station CPU in all, s | 260, 240, 231 | 148, 154, 162 | 0.64 | 0.4: **missed** |
| Between stations, MB | 3,742, 3,768, 3,703 | 2,742, 2,747, 2,760 | 0.73 | 0.7: **missed** |
| A boat's MB down | 20.5, 21.7, 20.9 | 18.7, 18.7, 18.7 | 0.89 | 1: met |
| **`--case burst-sparse`:** 5,000 scattered edits a call | | | | |
| The slowest call, s | 8.04, 7.33, 7.11 | 6.58, 5.14, 5.30 | 0.72 | |
| Station CPU until the root, s | 21.6, 19.7, 21.4 | 11.5, 12.7, 12.6 | 0.59 | 0.5: **missed** |
| Station CPU in all, s | 49.8, 37.6, 43.8 | 28.2, 27.8, 28.7 | 0.64 | 0.25: **missed** |
| Between stations, MB | 189, 185, 182 | 134, 135, 132 | 0.72 | 0.7: **missed** |
| **`--case lone --prefetch`:** six stations, 150 ms apart | | | | |
| The slowest call, s | 14.1, 12.9, 12.8 | 13.0, 12.3, 12.3 | 0.95 | |
| All but its upload, median, s | 5.64, 4.52, 4.78 | 4.04, 3.86, 3.73 | 0.81 | 2.5 s: **missed** |
| Station CPU until the root, s | 14.9, 13.0, 12.4 | 10.6, 9.8, 10.2 | 0.78 | |
| Station CPU in all, s | 22.7, 17.2, 17.4 | 17.6, 16.5, 18.1 | 1.01 | |
| Between stations, MB | 300, 304, 302 | 224, 219, 224 | 0.74 | |

Scattered and sparse edits change many leaves by a little, and their cost is in [finding, reading and hashing old nodes](station-cpu.md). A lone call waits for its documents, its indexes and the vote,
[one after another](the-critical-path.md). With their loads, these three cases together took **longer** in the newer build: 276, 263 and 266 s against 255, 258 and 254. The cause is not known.

#### One station's real share
    sudo bin/bench portcall --binary BUILD --case share --dir FOLDER

An only station of one thread holds 48 million records in 38 GB, with 3 GB of page cache. It builds 160,000 scattered edits, which is its part of a burst
of 100 calls at 3 billion records. These are three waves of `d3ab02e9`; [the journal](the-real-share.md) says what they leave out.

| | Seconds | CPU, s | Peak, MiB |
|---|---|---|---|
| The slowest of four calls | 98, 95, 100 | 66, 64, 69 | 579 |
| A restart, until `all_copies` | 84, 96, 96 | 76, 89, 88 | 564 |
| A restart and `gc` | 122, 134, 145 | 109, 120, 130 | 622 |

#### A slow, silent or lost station
    sudo TMPDIR=/dev/shm taskset -c CORES bin/bench portcall --binary BUILD --case faults-6 --fault FAULTS

Six calls of 80,000 edits and eight small ones meet at six stations. [A fault](../tools/bench/portcall/README.md#faults) strikes when half of the uploads have ended.
**Three fleets ran at once, on ten cores each,** with the FAULTS `none,thin-link:idlest`, `kill,slow-cpu:idlest` and `pause,pause:sequencer`.
"Added" is the excess of `7666d2a8` over the same run's wave without a fault. That was a first wave, and a fleet's second has warmer caches and more records.
The targets are for 26 stations and more, so these six only indicate them.

| The slowest large call, s | `5e6d719c` | `7666d2a8` | Ratio | Added, s | Target for that |
|---|---|---|---|---|---|
| No fault | 14.6, 15.2, 14.6 | 13.1, 15.1, 14.2 | 0.97 | | |
| A busy station is killed | 18.1, 17.0, 14.8 | 15.7, 16.7, 16.6 | 0.98 | 2.6, 1.6, 2.4 | 5 s: met |
| A busy station is paused | 20.1, 21.0, 21.0 | 17.0, 15.3, 16.2 | 0.77 | 3.9, 0.2, 2.0 | 5 s: met |
| The idlest is ten times slower | 61.5, 60.2, 44.2 | 17.3, 17.5, 18.6 | 0.29 | 4.2, 2.4, 4.4 | 5 s: met |
| The idlest has 1 Mbit/s | 38.7, 48.3, 36.9 | 16.8, 17.2, 16.9 | 0.44 | 3.7, 2.1, 2.7 | 5 s: met |
| The sequencer is paused | 24.9, 20.2, 22.3 | 21.6, 20.9, 20.9 | 0.94 | 8.5, 5.8, 6.7 | 10 s: met |

| The slowest small call, s | `5e6d719c` | `7666d2a8` | Ratio | Added, s | Target for that |
|---|---|---|---|---|---|
| No fault | 2.29, 2.86, 2.64 | 2.54, 2.51, 2.69 | 0.96 | | |
| A busy station is killed | 3.48, 3.39, 6.87 | 2.69, 7.10, 4.36 | 1.25 | 0.2, 4.6, 1.7 | 3 s: **missed** once |
| A busy station is paused | 6.79, 6.80, 11.1 | 6.84, 2.42, 5.31 | 0.78 | 4.3, -0.1, 2.6 | 3 s: **missed** once |
| The idlest is ten times slower | 2.43, 2.34, 2.43 | 2.75, 3.74, 3.89 | 1.54 | 0.2, 1.2, 1.2 | 3 s: met |
| The idlest has 1 Mbit/s | 30.1, 10.2, 2.26 | 3.34, 2.14, 7.31 | 0.33 | 0.8, -0.4, 4.6 | 3 s: **missed** once |
| The sequencer is paused | 13.3, 9.55, 11.4 | 7.54, 8.27, 8.91 | 0.73 | 5.0, 5.8, 6.2 | 10 s: met |

`status` named the victim in every run of `7666d2a8`: a killed station after 1 s, a paused one after 2, a slow one or a thin link after 2 to 3, and the sequencer after 5.
The older build never named the slow one. A small call that needs the victim probably waits until it is [benched](benching.md), but the misses were not traced.
**Beside a slow processor, the slowest small call is slower than in the older build,** in every run. No station passed 576 MiB.

#### Against the baseline
    sudo TMPDIR=/dev/shm taskset -c 24-31 bin/bench portcall --binary BUILD --beside BASELINE --case burst --small 10 --repeat 3

This is the first burst again, beside [the baseline](baseline.md), but **all 16 stations and the boats shared eight cores of a busy machine.** Its load average was 27 to 41 in the first two runs, and 42 to 207 in the third.
A shortage of cores favours the build that needs less CPU. With a machine to itself, the baseline [took 44 to 47 s for six calls](#survey-calls).

| | `a1ae6b8` | `7666d2a8` | Ratio |
|---|---|---|---|
| The slowest call, s | 60.3, 50.1, 65.7 | 26.0, 22.3, 26.1 | 0.43 |
| The median call, s | 57.1, 47.7, 64.3 | 22.1, 21.9, 24.0 | 0.39 |
| The slowest small call, s | 9.09, 7.20, 7.28 | 3.09, 2.98, 3.04 | 0.42 |
| Station CPU until the root, s | 190, 160, 185 | 82.1, 55.5, 69.0 | 0.37 |
| Station CPU in all, s | 204.8, 172.6, 198.5 | 151.7, 115.8, 138.2 | 0.70 |
| Between stations, MB | 4,399, 4,364, 4,344 | 2,051, 1,900, 1,946 | 0.45 |
| A boat's MB down, median of the runs | 11.6 | 13.1 | 1.13 |

#### Unkind data
    sudo bin/bench portcall --binary BUILD --dir /dev/shm/FLEET --case burst --boats 6 --small 10 --seed SEED FLAGS

**The commit is `ae81499`, which is older than `5e6d719c`.** The three runs are successive bursts on one fleet. Each had 16 of the cores, and the host kept them waiting in some of the second and third runs.
`--payload 200` makes records compress badly, so that F is 38.8 s. Small calls **miss** their target in all runs but one.

| FLAGS, and seed | Large calls, s | Worst time - 1.5 F, s (target 15) | Worst small call, s (target 3) |
|---|---|---|---|
| `--moves`, 70142 | 20.0 / 24.0, 24.6 / 27.1, 19.2 / 23.7 | 1.3, 4.2, 1.8 | 2.9, 3.4, 3.4 |
| `--contested`, 70142 | 19.7 / 20.6, 24.7 / 28.0, 20.4 / 22.0 | -2.2, 5.2, -0.7 | 3.1, 3.9, 3.4 |
| `--hot-spot`, 70144 | 20.4 / 21.8, 20.0 / 21.0, 21.3 / 21.9 | -1.4, -2.2, -1.2 | 3.1, 3.7, 3.6 |
| `--payload 200`, 70145 | 45.5 / 47.4, 44.2 / 56.3, 45.6 / 47.5 | -10.6, -2.1, -10.7 | 3.9, 3.5, 3.6 |

#### The four links
    sudo bin/bench portcall --case LINK[,one][,outage]

One boat calls at three stations, for the first time on that link. `one` has a single record, and a query of 32. `outage` cuts the link for 30 s in
mid-upload, or at the start with `one`. The large calls without an outage, but for Iridium's, are three runs on the quiet machine. The others
are single runs on a busy one, where `one` had 20,000 records ashore. Bytes are whole packets.

| Link: Mbit/s down / up, round trip, loss | Edits | U, D | Floor F, s | Call, s | Up, down | With the outage, s | Up, down |
|---|---|---|---|---|---|---|---|
| `harbour`: 100 / 100, 10 ms, 0.1% | 200,000 | 15.5, 19.5 MB | 2.8 | 6.4, 6.2, 6.5 | 8.8, 5.5 MB | 38.1 | 8.8, 5.5 MB |
| | 1 | 0.5, 3.9 kB | 0 | 0.6 | 5, 25 kB | 30.3 | 7, 25 kB |
| `starlink`: 50 / 10, 50 ms, 0.5% | 200,000 | 15.5, 19.5 MB | 15.5 | 13.9, 14.1, 13.0 | 8.8, 5.6 MB | 45.3 | 8.9, 5.7 MB |
| | 1 | 0.5, 3.9 kB | 0 | 0.9 | 5, 24 kB | 30.9 | 3, 23 kB |
| `vsat`: 4 / 1, 600 ms, 1% | 50,000 | 3.9, 4.9 MB | 40.7 | 37.2, 36.0, 33.6 | 2.3, 2.9 MB | 70.6 | 2.4, 3.0 MB |
| | 1 | 0.5, 3.9 kB | 0 | 3.7 | 5, 24 kB | 33.4 | 4, 23 kB |
| `iridium`: 0.0024 each way, 1.8 s, 1% | 200 | 18.0, 13.5 kB | 105 | 203, of which `sync` 66 | 23, 48 kB | 254 | 24, 49 kB |
| | 1 | 0.5, 3.9 kB | 15 | 108, of which `sync` 26 | 9, 28 kB | 129 | 8, 27 kB |

A small query is **far above its floor on Iridium,** as it fetches whole leaves and their paths. A `sync` of one record by itself takes 4.3 kB and 16 s there with one
station, and 5.5 kB with three. With 14 the first takes 6.1 kB, which just **misses** the target of 6, or 5.1 with `--no-wait`, and later ones take 4.8.

#### Other kinds of call
    sudo bin/bench portcall --binary BUILD --records 1000000 --earlier 30 --procs 1 --seed SEED FLAGS

The commit is `ae81499` here too, and the seeds are 70146, 70147 and 70148.

| FLAGS | The worst call, s | Bytes |
|---|---|---|
| `--stations 3 --boats 1 --one-record` | 18.4, 18.0, 17.5 | 10.0 MB up. Making the 200,000 commits took 137 s |
| `--stations 4 --boats 3 --rtt 150ms --keep-on --results 20000` | 18.5, 20.1, 21.4 | `sync` took 0.62 of its allowance, which is three times what others changed, compressed, plus 2 MB |

#### Targets that were measured elsewhere, or not at all
| What | Target | Result |
|---|---|---|
| A site is cut off for 45 s | Calls elsewhere take twice as long, and its own end 30 s after the heal | Only [simulated](recovering-from-a-loss.md#simulated-results). Large calls elsewhere meet it. Small calls and the site's own **miss** it |
| A boat's CPU for a cold query | 1.5 s | Not measured on machines of one core, and probably **missed**. [Decoding columns bounds it](query-cpu.md) |
| One member imports everything (`bench loaddisk`) | The fullest station holds 1.5 times the mean | [Met at 2 million records](placing-runs.md), once the copies are made |
| Disk while random ids load, with `--retention 1m` (`bench loaddisk`) | Twice what the last root needs | [Met at 1 million records](cost-of-collection.md#disk-during-a-load-of-random-ids), and not measured at 20 million |
| Steady corrections (`bench steadyload`) | The disk levels off, and a collection's cost doesn't grow | [The disk levels off](cost-of-collection.md), on 50,000 records. The cost is **missed**, as a collection reads the whole index |

### Round trips of a cold query
    go test ./test/e2e/sync -run '^$' -bench ColdQuery -benchtime 1x

An empty boat queries 700,000 records at a named root, over a link that only delays, with its connection open. Round trips
are counted twice: as the boat's requests, and as the extra time that the whole answer takes at 1,150 ms instead of 150 ms.
The figures were recorded in commit `7166337`; the machine was not noted.

| Filters | Leaves | Requests | First record at 150 ms | Round trips by time, segment bits 16 / 8 |
|---|---|---|---|---|
| a small box | 70 | 1 | 165 ms | 1.0 / 1.0 |
| a box | 10,988 | 1 | 161 ms | 2.4 / 2.4 |
| an id range | 10,868 | 1 | 180 ms | 2.1 / 2.3 |
| a box and years | 10,835 | 2 | 338 ms | 3.0 / 3.3 |
| a box, years and species | 12,434 | 2 | 334 ms | 3.4 / 2.9 |

One request streams the whole walk. Where several indexes would do, another comes first to ask which is smallest; a root
that the boat has never heard of, or an area that it has partly cached, adds more. The large answers also take between one
and two round trips more than their requests. The likely cause is a stream's window of 8 MiB, which only a link without a
rate can fill: at 50 Mbit/s and 300 ms, 1.9 MB are in flight. These figures are for one station. One that must gather adds
its own round trips ashore. `TestAColdQueryTakesFewRequestsWhateverTheDepth` holds the requests to these numbers.

### Filters without an index
One station holds 20 million records (`fleet gen records --records 20000000 --seed 41`, with each cruise's name added as its `datasetID`), in a folder in memory.
It is restarted before each search, with no file of `summaries`, so that it remembers nothing. Once it is idle, a new reader asks, over `fleet slowlink -rtt 100ms`. The commit is `176c898c`.
A search marked "Then" follows at once, from the same reader. There were six runs, which gave the same answers. **Other work kept the load average of the 32 cores between 18 and 41.**

| Search | Records | Seconds (target 3) | The station's CPU seconds |
|---|---|---|---|
| `query --dataset` | 4,096 | 1.77, 1.63, 1.63, 1.55, 1.67, 1.90 | 9.7 to 12.1 |
| Then another data set | 4,096 | 0.89, 0.89, 0.91, 0.87, 0.90, 0.88 | 0.1 |
| `query --event` | 4 | 1.61, 1.46, 1.47, 1.28, 1.98, 2.23 | 11.5 to 13.9 |
| `query --min-depth 2500 --max-depth 2500` | 375 | 1.84, 1.72, 2.41, 1.56, 1.82, 1.86 | 10.1 to 13.2 |
| `query --taxon`, a genus | 7,582 | 2.39, 2.49, **3.43**, 2.58, 2.77, 2.95 | 18.9 to 22.4 |
| Then another genus | 5,650 | 1.04, 1.04, 1.06, 1.08, 1.07, 1.05 | 0.1 to 0.2 |
| `summary --by year` | all | 2.16, 1.40, 2.20, 1.31, 1.44, 1.27 | 12.9 to 16.3 |
| `summary --by cell:5` of the North Atlantic |  | 0.58, 0.55, 0.75, 0.59, 0.73, 0.60 | 2.4 to 3.2 |

A first genus takes two scans. It **missed** the target once, at the highest load, and [misses it widely on a busy machine](#filters-without-an-index-under-a-heavy-load).
A scan uses up to 16 cores, so a lone station with few would miss it for most first searches. Each station of a fleet scans only its own part.
The station stayed under 530 MiB. [The journal](asking-the-shore.md#a-cheaper-first-scan) says where the time goes.

### Counts and sums
An only station holds 2 million records (`fleet gen records --records 2000000 --seed 1`), and is not serving. Each command had six cores of an AMD EPYC, and **other work kept
the load average of all 32 near 55.** These are CPU seconds of three alternate runs. DuckDB 1.5.1 has a table sorted by id, with the year worked out beforehand.

| Command | `d72fd089` | `620ae68a` | Target | DuckDB |
|---|---|---|---|---|
| `summary --by scientificName,year`, 503,170 groups | 6.12, 6.15, 5.59 | **1.82, 1.80, 1.92** | 1.5, missed | 0.73, 0.94, 0.97 |
| `query --count --where 'individualCount>=N'`, the first by that field | 0.96, 0.93, 1.07 | **0.79, 0.80, 0.78** | 0.3, missed | |
| Then with another N | As the first | 0.06, 0.06, 0.05 | 0.3 | |
| `summary --by year --sum organismQuantity,individualCount` | | 1.70, 1.90, 1.66 | | |
| `summary --by scientificName,year --mean organismQuantity` | | 4.21, 4.51, 4.52 | | |

With the machine much busier, the first row took 2.0 to 3.6 s, where the earlier build took up to 9.7 and DuckDB up to 1.6.
[The journal](adding-up.md#what-counts-cost) says where the time goes, and [has the times of a review](review.md#times).

### A data manager's day
    bin/fleet gen records --records 1000000 --seed 61803 --profile scattered >records.ndjson
    GOMAXPROCS=4 TMPDIR=/dev/shm tools/bench/days-work.sh BUILD alone records.ndjson     # or socket, or http

A boat that keeps all of a million records works on all of them, and then imports 1.5 million taxa. Settling ashore is not timed. The commit is `176c898c`.
There were three runs with each command alone, three through the socket of a serving boat, and three over HTTP. **The load average of the 32 cores was 23 to 55 in the third runs
and the first alone, and 43 to 200 in the others.** The last column is the worst of three runs on the 53,176 published Argos tracks and 10,000 taxa, with each command alone.

| Step | Alone, s | Socket, s | HTTP, s | CPU seconds | Peak MiB | Argos, s |
|---|---|---|---|---|---|---|
| `import` | 5.2, 11.1, 4.4 | 4.8, 10.8, 4.0 | 4.8, 10.5, 4.1 | 14.1 to 16.9 | 573 | 0.71 |
| `sync --to-file` of that | 0.4, 0.4, 0.3 | 0.4, 0.5, 0.3 | 0.5, 0.4, 0.3 | 0.3 to 0.5 | 573 | 0.02 |
| `sync --from-file`, on another boat | 4.2, 5.7, 3.4 | 4.6, 5.6, 3.3 | 4.6, 5.8, 3.2 | 7.3 to 9.9 | 570 | 0.37 |
| `export` as NDJSON | 2.7, 3.0, 2.6 | 3.5, 3.9, 3.0 | 3.5, 4.2, 2.9 | 2.7 to 4.1 | 181 | 0.19 |
| as CSV | 3.2, 5.4, 3.0 | 4.3, 5.9, 3.5 | 5.0, 6.2, 3.5 | 5.0 to 6.6 | 167 | 0.21 |
| as GeoJSON | 3.9, 4.8, 3.1 | 4.0, 5.1, 3.6 | 4.7, 6.1, 4.1 | 4.4 to 6.2 | 186 | 0.21 |
| as GeoParquet | 13.6, 13.9, 10.2 | 12.7, 14.1, 10.1 | 11.8, 12.8, 9.3 | 10.5 to 13.9 | 518 | 0.48 |
| as an archive | 8.4, 12.2, 8.2 | 9.5, 12.8, 8.9 | 9.5, 11.6, 8.4 | 10.3 to 12.1 | 532 | 0.31 |
| `import --dry-run` of the archive | 10.5, 16.1, 8.9 | 11.5, 15.2, 10.0 | 10.7, 15.6, 8.8 | 13.6 to 18.3 | 578 | 0.51 |
| `update --dry-run` of all | 1.2, 1.4, 1.0 | 1.2, 1.5, 1.0 | 1.2, 1.8, 1.1 | 1.1 to 1.4 | 574 | 0.06 |
| `update` of all | 2.7, 4.0, 2.5 | 2.9, 4.9, 2.4 | 2.5, 3.7, 2.4 | 5.1 to 5.7 | 568 | 0.19 |
| `diff --stat` of that | 3.7, 4.7, 3.3 | 4.0, 4.7, 3.2 | 4.0, 5.4, 3.0 | 5.8 to 7.1 | 553 | 0.22 |
| Its `revert` | 11.0, 15.7, 10.1 | 10.4, 16.0, 9.3 | 10.8, 15.3, 9.4 | 20.2 to 22.9 | 577 | 0.70 |
| `import --update` of a column | 6.6, 6.9, 5.1 | 8.6, 8.2, 5.3 | 6.7, 6.9, 5.1 | 7.8 to 10.2 | 577 | 0.41 |
| Its `revert` | 11.4, 16.0, 10.8 | 17.0, 16.1, 10.1 | 15.2, 14.8, 10.2 | 21.6 to 24.1 | 577 | 0.87 |
| `delete` of all | 2.7, 3.1, 2.9 | 5.5, 2.9, 2.8 | 3.0, 2.7, 2.8 | 5.3 to 6.2 | 577 | 0.23 |
| Its `revert` | 10.6, 12.3, 9.6 | 15.3, 11.1, 8.8 | 15.8, 11.1, 8.8 | 19.0 to 21.5 | 577 | 0.71 |
| `taxa import` | 11.8, 10.8, 9.7 | 14.7, 11.5, 10.0 | 13.0, 11.2, 10.3 | 14.2 to 18.8 | 579 | 0.09 |

All stay under the limit of 700 MiB. [The journal](speed-of-files.md#every-interface) has an earlier build's steps on the page and from Go.
On one core, an only station [imports about 46,000 rows of CSV a second](speed-of-files.md#a-third-pass), which **misses** the aim of 110,000.

### An old atlas
    sudo bin/bench aged --binary BUILD --dir FOLDER --sizes 0.015625,0.0625,0.25 \
        --writers 32000 --roots 8000 --commits 400000 --segments 730000

[This benchmark](../tools/bench/aged/README.md) puts the same requests to a young fleet and to three with a long history, each of six stations.
Segments hold about four records, and nearly all roots are collected. Bytes are whole IP packets, both ways. A port call is a sync of 100
or 10,000 edits and a cold query, at 50/10 Mbit/s and 150 ms, by a boat whose kept area has not changed.

This is one run of `1a43750d` on six cores, and every answer was right. **Other work kept the load average of the 32 cores between 20 and 88,** so bytes are firm, and times are rough.
**The largest fleet is far smaller than the one that the targets are for:** 4,000 names, a million writers, 200,000 roots, 100 million commits and 730,000 segments.
The verdicts are of the largest here.

| | Young | Small | Middle | Largest | Target |
|---|---|---|---|---|---|
| Names | 0 | 63 | 250 | 1,000 | |
| Writers | 1 | 505 | 2,005 | 8,005 | |
| Roots | 1 | 156 | 597 | 2,371 | |
| Commits | 1 | 6,254 | 25,006 | 100,017 | |
| Segments | 1,556 | 12,950 | 47,335 | 184,403 | |
| A small call after a week: s; kB | 1.59; 62 | 1.85; 113 | 2.15; 227 | 2.41; 611 | 1.2 times: **missed**, 1.5 |
| Its sync alone | 0.91; 31 | 0.94; 35 | 0.99; 34 | 1.05; 40 | |
| A small call after a year | 1.60; 69 | 2.23; 161 | 3.06; 333 | 3.87; 1,010 | 1.2 times: **missed**, 2.4 |
| Its sync alone | 0.95; 43 | 1.33; 87 | 1.99; 146 | 2.56; 447 | |
| A large call after a week | 2.46; 430 | 2.85; 480 | 3.07; 593 | 3.25; 972 | 1.2 times: **missed**, 1.3 |
| A large call after a year | 2.47; 432 | 2.99; 524 | 3.88; 641 | 4.11; 1,277 | 1.2 times: **missed**, 1.7 |
| A sync of ten edits: round trips; kB | 2; 5.5 | 2; 6.0 | 2; 5.9 | 2; 5.9 | 2; 10: met |
| A sync with nothing to do: CPU s | 0.025 | 0.025 | 0.022 | 0.026 | 0.1: met, with 731,000 records kept and not 10 million |
| A join: kB | 7.2 | 49 | 101 | 377 | 100: **missed** |
| `log -n 20`: kB | 13 | 20 | 21 | 21 | 100: met |
| One record's `history`, the first since the stations' start: s; kB | 0.07; 8.9 | 0.52; 11 | 1.74; 14 | 3.67; 12 | 100 kB: met |
| Another record's | 0.07; 5.6 | 0.41; 6.3 | 0.69; 8.7 | 0.48; 8.1 | 100 kB: met |
| A restart, until a call has ended: s | 0.14 | 0.15 | 0.12 | 0.18 | 5: met |
| A new station: MB on its disk | 3.2 | 10 | 36 | 141 | |
| Its s; MB received; peak MiB | 5.1; 6.3; 97 | 6.7; 17; 175 | 32; 57; 228 | 30; 178; 421 | Follow its share: met |
| `retire`: s; MB received by all | 1.3; 1.7 | 1.8; 5.0 | 2.3; 15 | 8.2; 37 | Follow its share: met |
| A scattered call: the sequencer's CPU s | 0.04 | 0.28 | 0.72 | 1.93 | 5 at 730,000 segments: **missed**, see below |
| An idle boat, with `manual`; `auto`: kB an hour | 0; 14 | 0; 14 | 0; 14 | 0; 14 | 0; 30: met, but **missed** with pending commits |
| Peak MiB of any boat; any station | 69; 304 | 74; 340 | 75; 413 | 71; 632 | 700: met here, **missed** below |

- **A join takes 47 bytes for each writer,** which would be 47 MB for a million. A call takes as much for each that has written since the boat's last.
- **After a week, most of a call's excess is its query's.** That box shares cells of the index with the area that grows, so it follows the records within about 2° of its edge.
  After a year the writers come on top, and six more round trips.
- **A `manual` boat with pending commits sends about 20 kB an hour,** at any age. It pings, so that the shore can reach their only copy.
- Of six stations, each keeps at least half of the atlas, so this can't tell a cost of the share from one of the whole.
- Adding a fourth station after 5,000 roots cost 1.8 to 4.9 times the CPU that it did after 500, in [several runs](repair-passes.md#a-new-station-among-many-collected-roots).
  So the target of 2 is **not reliably met.** That station's share of the commits was four times as large.
- In a separate run with 26 stations and about 730,000 segments of one record, a call of 208,000 scattered edits took 5.9 s. It cost the sequencer 6.6 s of CPU,
  and the median station 2.1. No station passed 687 MiB.
- **Every station receives every changed node of the top tree, which misses that target.** That is at most the whole top tree, about 25 MB at that size. In that run one received 41 MB for the call, its copies included.
- Growing a fleet four times the largest was given up at about 450,000 segments, with `9cd31248`. Its stations had reached 860 MiB, and calls took minutes.

[The journal](aged-fleet.md#figures) has the figures of an earlier build.

### One peer
    GOMAXPROCS=10 bin/bench corebench --profile survey --records 50000000 import
    bin/bench corebench --records 1000000 [--corrections 0] [--dir /dev/shm] commits

Each line is one run, on 32 virtual AMD EPYC cores and a disk that writes about 300 MB/s. **Other work kept the load average between 25 and 90,** so times are pessimistic,
and CPU times vary by a quarter between runs.

#### Import
`tidewater import -` on an atlas's only station, from the first byte until all three indexes are built and synced.

| Profile | Records | Commit | `GOMAXPROCS` | Time | Records/s | CPU a record | Peak memory | Disk a record | At the peak |
|---|---|---|---|---|---|---|---|---|---|
| survey | 1 million | `29f7202` | 10 | 15.5 s | 65,000 | 33 µs | 572 MiB | 624 B | 1,183 B |
| survey | 50 million | `29f7202` | 10 | 508 s | 99,000 | 40 µs | 587 MiB | 624 B | 879 B |
| scattered | 1 million | `29f7202` | 10 | 16.8 s | 60,000 | 38 µs | 571 MiB | 780 B | 1,514 B |
| scattered, in memory | 50 million | `e1647fa` | 14 | 488 s | 102,000 | 56 µs | 618 MiB | 784 B | 1,280 B |

Memory is under the limit of 700 MiB at every size. The aim of 150,000 records/s on 5 cores is **missed**: it needs 33 µs a record with every core busy.
[The journal](import.md) says where the time goes.

#### 200,000 one-record commits
Through the socket of a serving peer with 1 million survey records, one at a time, all left pending and then settled at once. Times are the medians of the first and the last 20,000.

| Folder | Commit | Patches and deletes | Put, first | Put, last | Patch, first | Patch, last | Disk a commit, pending | Settled |
|---|---|---|---|---|---|---|---|---|
| in memory | `433ab37` | none | 0.59 ms | 0.61 ms | | | 82 B | 964 B |
| in memory | `433ab37` | 30% | 0.71 ms | 0.92 ms | 1.63 ms | 2.56 ms | 70 B | 786 B |
| on disk | `1ae92a1` | 30% | 1.34 ms | 1.85 ms | 2.29 ms | 3.86 ms | 70 B | 908 B |

Puts alone don't slow down. With patches, [the last commits are slower than the first](commit-journal.md).

### Side by side
    taskset -c 0-4 bin/bench sidebyside --dolt PATH/TO/dolt --records 10000000 --profile survey     # or scattered
    sudo taskset -c 0-4 bin/bench sidebyside --hyperbee FOLDER --records 2000000 --profile survey

[Its README](../tools/bench/sidebyside/README.md) says what is on the clock, and how each system is set up. Tidewater is commit `5443211`, unless another is named. Every run had 5 of 32 virtual AMD EPYC cores,
**but not to itself**, and the runs shared a disk. The machine's load average at the end of each step is in brackets. Ratios say how many times better Tidewater is. Every answer was right.

#### Dolt 2.3.1
10 million records, the same three indexes, and 200,000 edits on each side of the merge. There was one run for each profile.

| | Profile | Dolt | Tidewater | Ratio | Target |
|---|---|---|---|---|---|
| Import | `survey` | 629 s [3] | 59.2 s [9] | 10.6 | 5: met |
| | `scattered` | 632 s [3] | 70.7 s [15] | 8.9 | 5: met |
| Merge | `survey` | 9.66 s [181] | 1.08 s [9] | 8.9 | 5: met |
| | `scattered` | 38.3 s [13] | 7.03 s [16] | 5.5 | 3: met |
| Hand in one side | `survey` | 105.8 MB | 8.4 MB | 12.6 | 10: met |
| | `scattered` | 959.7 MB | 10.0 MB | 96 | 10: met |
| Make one side | `survey` | 21.1 s [212] | 2.57 s [9] | 8.2 | |
| | `scattered` | 49.9 s [21] | 6.21 s [16] | 8.0 | |
| Disk a record | `survey` | 239 B | 626 B | **0.38** | |
| | `scattered` | 386 B | 785 B | **0.49** | |
| CPU: import; merge | `survey` | 830 s; 12.8 s | 204 s; 4.6 s | 4.1; 2.8 | |
| | `scattered` | 822 s; 51.3 s | 223 s; 31.6 s | 3.7; 1.6 | |

- **The load was uneven, to Dolt's cost.** It was about 50 as Dolt's imports began, and under 13 two minutes later. A burst of other work
  fell on Dolt's `survey` edits and merge. That merge still kept 1.3 cores busy, as the `scattered` one did at a load of 13, but its ratio is the least certain.
- [An earlier commit, under heavier loads](#earlier-runs-against-dolt-and-hyperbee2), missed most of the targets for time, and no known change explains all of the gain.
- Much of the lead in time comes from using more cores: 3 to 4.5, against Dolt's 1.3. Covering indexes cost 2.0 to 2.6 times Dolt's disk.
- The ratio of bytes is lower in a smaller database.

**Dolt has not been run again, so there are no alternating runs against it.** No current release could be installed on the machine.
To see whether the table still holds, Tidewater's half ran by itself (without `--dolt`), with that commit and `176c898c` in turn. Every answer was right.

| Seconds | Profile | `5443211` | `176c898c` |
|---|---|---|---|
| Import | `survey` | 68.0 [16], 74.5 [11], 68.7 [8] | 57.4 [8], 71.7 [22], 94.3 [112] |
| | `scattered` | 71.9 [6], 87.5 [24], 100.7 [63] | 74.2 [6], 70.2 [13], 69.4 [23] |
| Merge | `survey` | 1.41 [15], 1.48 [13], 1.35 [10] | 1.08 [7], 1.32 [30], 1.54 [114] |
| | `scattered` | 7.55 [5], 10.18 [24], 9.89 [72] | 6.34 [6], 5.07 [14], 6.33 [25] |

At like loads the later commit is about as fast, and it merges `scattered` faster. Its disk and the bytes that it hands in are within 1% of the first table's.
A run of it before these, at loads of 52 to 90, took 125 and 136 s to import, and 2.16 and 10.26 s to merge.

#### Hyperbee2 2.14.0
A new peer asks for a period of time with 202,176 of 2 million records, at 150 ms and 50/10 Mbit/s without loss. The systems took turns, three times, at a load of 3 to 6.
Tidewater's time includes `join` (0.65 s). Bytes are IP packets.

| Profile | Hyperbee2 | Down | Tidewater | Down | Ratio | Target |
|---|---|---|---|---|---|---|
| `survey` | 36.3, 36.6, 35.4 s | 157.4 MB | 4.6, 4.3, 4.6 s | 12.1 MB | 8.0, 8.5, 7.7 | 5: met |
| `scattered` | 36.7, 36.4, 36.2 s | 156.1 MB | 5.0, 4.9, 5.0 s | 15.7 MB | 7.3, 7.4, 7.2 | 5: met |

The difference is mostly compression: Hyperbee2 sends its values as they are stored, here as JSON. Its bytes alone need
25 s of this link, so a reader that kept the link full would bring the ratios to between 5.0 and 5.8. An application that
compressed its values would lower them further.
