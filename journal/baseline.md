# The baseline

`a1ae6b82050b` ("baseline: the port call works from end to end") is the first commit in which the main job worked. Later
versions are measured against it, with the newer benchmark driving both. It already had row leaves, deltas, column-coded
uploads and downloads, shipping and two lanes; it had segments of 65,536 entries, and no collection.

    portcall --binary BUILD --records 20000000 --stations 16 --earlier 3000 --boats 12 --small 10

Three runs on an otherwise idle machine of 32 cores, survey profile. Pairs are the median and the worst call.

| | Run 1 | Run 2 | Run 3 |
|---|---|---|---|
| Large calls, s | 47.4 / 49.1 | 50.3 / 51.9 | 44.0 / 46.3 |
| Of that, sync | 43.8 / 43.8 | 45.8 / 45.9 | 40.6 / 40.6 |
| Time - 1.5 F, s | 24.2 / 26.1 | 27.0 / 28.9 | 20.5 / 23.2 |
| Small calls, s | 6.9 / 8.4 | 6.3 / 8.0 | 6.7 / 9.2 |
| Up, and down, a median call, MB | 8.8, 11.9 | 8.8, 11.9 | 8.8, 11.9 |
| Station CPU, s | 638 | 677 | 641 |
| Station peak memory, MiB | 548 | 553 | 556 |
| Disk written, MB | 10,317 | 10,386 | 10,224 |

F was 15.4 s. [settling-rounds.md](settling-rounds.md) goes on from here.
