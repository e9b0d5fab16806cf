# What holds up a load on 250 stations

The target is 600,000 records a second. [The rehearsal](rehearsal.md) loaded 250,000 at `2c564f2e`, and a second run 299,000 at `63ded7ef`.

## The roofline
| For a mean station | `2c564f2e` | `63ded7ef` |
|---|---|---|
| The load, s | 783 | 669 |
| Its machine was busy, s. An idle one is for a tenth of the time | 390 | 380 |
| Of that, Tidewater itself, s | 130 | 130 |
| Sent, MB | 1,940 | 1,810 |
| The busiest machine was busy, s | 570 | 595 |

So a record costs about 0.4 ms of some machine, over half of it for the network. Three quarters of the bytes are copies, if [a smaller run's shares](shortcuts.md#the-account) hold with four of them.
**Equal machines that never waited would load about 570,000 records a second.** The busiest machine of the second run allowed 335,000. The target needs fewer bytes, or copies that
end well after the load, and less work for slow machines.

## The critical path
| Suspect | Finding |
|---|---|
| The generator, and the boats that load at once | They limit the first minute. Of the second run's last seven epochs, three had the 32.6 million edits that one may take, and none under 16 million |
| The sequencer | A root followed its last job within about two seconds |
| One epoch at a time | An epoch's documents are built beside the indexes of the one before. Its indexes wait for that root, and so begin together with that root's copies |
| **The last few jobs** | In the second run's last five epochs, the last job of the indexes ended 25 to 67 s after the median one: 220 s in all. By then most machines were idle |

Those jobs had their rows, and went on building for up to 59 s. Their machines were full, and sent 10,000 packets a second, as copies make them do. But copies are meant to stop or crawl while a job wants the processor.

## The cause
A job counted as wanting it for 10 ms after each of its pauses. On one saturated processor, copies get to look just when the job has lost it in mid-step. One such look
lets a message go, and resets the throttle. That keeps the machine saturated.

We tried two rules: work counts for 500 ms after a pause, or a large job counts from its last row to its end (`Scheduler.Want`). The second was kept, as it needs no constant.

    GOMAXPROCS=1 taskset -c 20-22 bench scale local --machines 10 --stations 8 --boats 10 --loading 25 --records 3000000 --load-over 5s --phases up,load

That puts eight stations on three cores. Throwaway counters covered the time from a job's last row to its end. Each column is one run.

| | 10 ms | 500 ms | From its last row |
|---|---|---|---|
| Looks that found the processor unwanted | 27% | 0.7% | None |
| Background copies moved meanwhile, MB | 588 | 30 | 34 |
| That time, for a mean job, s | 0.84 | 0.58 | 0.87 |
| The load, s | 70.7 | 64.6 | 77.5 |
| The copies after it, s | 26.6 | 39.1 | 51.2 |
| A station's CPU in both, s | 24 | 25 | 30 |

Both stop the copies. **The times show no gain,** and other work shared those cores. The rule only moves work to later. A byte costs far less here than on the 250 machines, so only they can show what that is worth.

## Wrong guesses
- **That a lagging station loses its shortcuts, and sends whole leaves.** The 2,480 bytes a record are what the smaller run predicts for four copies.
- A first trial of the scheduler alone, with steps that only hashed, showed no such look at all. It took real stations to show them.

## Not built
- Copies that are over `longestCrawl` late give way to nothing, and the second run's checkpoint lagged by up to 240 s. Holding those back too would outlast their builders' lists.
- A slow machine keeps as large a share as a fast one, and receives its copies.
- `pread` was 16% of the stations' own CPU in a burst, and a third of that was jobs': 1.3 s a station. Advice against reading ahead may cost as much as it gains, as a segment's leaves
  mostly lie together. It needs a trial on those machines' disks.
