# The sequencer at 730,000 segments

**Problem.** On 26 stations with 730,000 tiny segments, one call that patched 208,000 records cost the sequencer 33 s of CPU and 1,105 MiB.
It then held 711 MiB, over the collector's limit, and used 80 s more before the copies were made.

## What was changed
| Cause | Change | Gain by itself |
|---|---|---|
| A cover's path had four steps, and this tree has five levels. So a cell was a whole top node, and **every segment was built again** | Eight steps of eight bits | 731,000 tasks to 450,000 |
| Each task was kept as five structures full of pointers | `prolly.TaskList`, flat roots, and 16 bytes for a builder | About 650 live bytes a task to 180 |
| A grid kept every cell that it had read, and a cover was runs | It keeps one path, and a cover is words of bits | A burst's reports: 8.3 MB to 6.0 |
| Every station kept a slice and a time for each hint | 12 bytes for each | 50 MB to 13 |
| Every order had the plan, field by field | It is compressed once | A burst's orders: 12.4 MB to 9.2 |
| The vote had all top nodes | [They follow it](small-vote.md) | 9.4 s of CPU until the answer to 4.5; 179 MB sent by then to 61 |

The first four together took the 33 s to 9.4. A new fleet then gave 0.3, 1.1 and 4.7 s at 20,000, 200,000 and 730,000 segments, with a peak of 613 MiB.
**A second call soon after the first took 6.1 and 6.9 s,** in two runs. All are single runs on a busy machine, and count only until the call ended.
Until the copies were made, the sequencer's station used 23 to 30 s, and the median station 13 to 16.

Two more changes were not measured by themselves. Stations list a root's new segments by comparing entries, and a job's room for inline rows goes by its rows.

## What was missed
At 48,000 segments, `BenchmarkALargeEpoch` went from about 490 ms to 330, and not to a tenth. We guessed that flat memory would be several times quicker there too.
But the time is one or two microseconds a segment in each of ten steps, mostly in cache misses.

Handing key ranges to other stations was not built. In the capacity model, a sequencer whose lists cost no CPU and no bytes takes only 2.8 s off a slowest call of 49,
and handing out adds round trips. At 730,000 segments it should pay.

In the model, these gained nothing: weighing tasks by their leaves, and counting the rows that a station serves as part of its load.
