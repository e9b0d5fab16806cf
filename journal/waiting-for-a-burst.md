# Letting an epoch wait for uploads

**Problem.** On 250 real stations the median call took 60 s and the slowest 83, as a quarter of the calls missed the main epoch.

**The model.** `make capacity` gave 64 s for that run. With its random ids, its query time, 55 ms a megabyte and the product's own costs times 1.3, it gives 80.
Its median is 70, which is too slow. For 26 stations it gives 44 s, as they took, without being fitted to them. `--fitted` plays about that build.

**Choice.** Stations tell the sequencer of large uploads. An epoch waits for those that are due within 1 s, and 40 ms more for each station, and for at most two thirds of its likely time.

| The slowest call, modelled with costs about half as high (assumed), s | No wait | 2 s | About 5 s | The whole burst |
|---|---|---|---|---|
| 10 calls on 26 stations | 32.6 | 32.9 | 33.0 | 38.0 |
| 40 on 100 | 41.3 | 40.8 | 40.6 | 43.7 |
| 100 on 250 | 49.6 | 50.3 | 50.5 | 47.5 |

With the fitted costs, an earlier form of the rule took 250 stations from 71.6 s to 67.3.

**The wrong guess** was to wait for half of the epoch's time in any fleet. That cost 26 stations 5 s. Two epochs cost the slowest call the fixed part of an epoch twice, and one
costs it the wait. So waiting pays only where that fixed part is as long as the burst, and even there it gains little.

**Also tried in the model.** Cutting as soon as the last epoch has its documents: 6 s worse. Holding all copies back until a burst of two epochs ends: 9 s worse.

**Not built.** Documents could be built in waves during the wait, under one stage of indexes. That might gain 4 to 5 s, but two waves' rows for one key would need an order.
A lone call's documents take 0.6 to 0.9 s with stations 150 ms apart, which bounds what starting them during its upload could gain.

[Real fleets](the-critical-path.md) led to a limit of 5 s, and to a second wait for the last uploads of a burst. [That limit was a mistake,](stages-among-hundreds.md) and became 12 s. [Today's rule](cutting-a-burst.md) has one wait.
