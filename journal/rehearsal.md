# The third shore on many machines

## The questions
One machine has fast cores, and a network that costs it next to nothing. It could not show [the last collapse](large-fleet.md#one-machine-cant-show-it). So two runs on virtual machines come before the full size.

1. **On 26 stations,** the fewest that have given figures before: does [benching](benching.md) suspect healthy stations whose one core is shared with the network's tunnel? And where do a call's time and a station's CPU go there?
   The answers choose the work before the rehearsal, for a twentieth of its cost.
2. **The rehearsal, on 250:** does the new shore meet its targets on the network of the run that took 83 s, and is a slow station set aside without a collapse?

## 26 stations
One fleet at `1602e607`, with three copies, 20 million records, and 48 boats on four machines. It took 9 core-hours. All 53 answers were right, and `verify` passed. [The report](../docs/scale/26-stations.txt) has every step.

| | Before, in [five runs](background-copies.md#measurements) | `1602e607` |
|---|---|---|
| A lone survey call, s | 19.0 | 15.3 |
| A burst of ten: survey calls, median / worst, s | 26 to 34 / 35 to 46 | 25.1 / 27.9 and 27.1 / 36.5 |
| Its worst scattered call | 41 to 47 | 34.5 and 47.9 |
| With `sync FILTERS` | | 25.9 / 33.4 |
| The worst small call | 3.2 to 6.5 | 4.5 and 4.4 |
| Loading, records a second | 66,000 | 68,000 |

**A shore that uses half the CPU was hardly faster.** The machines showed four things that one machine had not.

- **Healthy stations were benched 18 times,** as "far slower than the others", once while they were only joining. Several lost shares that were then done again.
- **The stations waited for the network.** In 15 s of the load, Tidewater had about 14% of a core, the tunnel 21%, and the host took 9%. Half was idle, while a job pulled 400,000 rows for 12 to 21 s.
- **About 8% of segments were sent again** in those seconds, on a network that loses 0.5%.
- **Copies ran at full rate during epochs.** They give way to work that the station can see, and it can't see the tunnel's.
