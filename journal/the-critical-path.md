# The critical path of a port call

## The problem
Station CPU had fallen to 0.61 of that of `5e6d719c`, but the slowest of 8 calls at 16 stations took 21.6 s against 22.8, on a
machine that was 19% busy. So we traced who waits for whom. The stations' log lines `answered`, `built` and `settled` give most of it.

| The slowest call, at 300 ms, s | Before (one run) | With one epoch (three runs) | What bounds it |
|---|---|---|---|
| Upload | 10.7 | About 9.5 | 7.0 for its bytes. The rest is the dial, and TCP's start |
| Waiting for an earlier epoch | 3.7 | 0 | |
| Documents | 1.0 | 1.7 to 2.0 | Two round trips, packing, and the largest segment |
| Indexes | 1.9 | 2.6 to 3.5 | Each station's core |
| Rebase and vote | 0.9 | 0.9 | Three round trips |
| Query | 4.8 | Median 3.6 | 2.1 for its bytes. The rest is TCP's start |

**The aim of 17 s is missed.** Beyond these bounds, only work that overlaps the upload or more connections would help. See the end.

## On one quiet machine
`bench portcall --case burst --small 10`, three runs of each. Rows 1 and 2 were run in turn, and so were rows 3 and 4. Each has
those above it, and other work of the same hour, so **no change was timed wholly alone.** The roots' times are up to a second too late, as
link-up was noted in whole seconds.

| | Last root, s | Slowest call | Median call | CPU until the root | Epochs |
|---|---|---|---|---|---|
| 1. Early send-on; uploads first; leaves count in shares; building while fetching | 17.8, 16.9, 16.9 | Not kept | 17.2, 16.2, 19.9 | 106, 90, 81 | 2 |
| 2. A second wait, for a burst's last uploads; earlier padding | 17.0, 16.7, 15.9 | Not kept | 19.8, 19.5, 19.2 | 68, 66, 67 | 1 |
| 3. Building within a segment; smaller blocks from heavy sources | 17.2, 16.2, 17.0 | 21.9, 23.1, 21.2 | 18.4, 19.1, 17.5 | 95, 83, 84 | 2 |
| 4. Sending counts in shares; new segments go to any station | 17.2, 16.5, 16.9 | 21.5, 20.4, 20.8 | 17.2, 17.1, 18.2 | 81, 93, 76 | 2 |

- **One epoch or two** matters little to the last root. One saves a quarter of the CPU until then, and costs the median call 2 s. In rows 3 and 4
  the second wait never began. The likely cause is that forecasts of uploads included their slow start, which they now leave out. That was not timed.
- **A boat that is sent on** had uploaded 4 to 6% in vain. It sends 24 KiB before it hears, and dials three likely stations meanwhile.
- **The hello** shared a 16 KiB record with the first block, which is more than TCP's first window. The station read it a round trip late.
- **Padding** waited 2 s for the first whole block. Its acknowledgements then queued behind the upload, and it opened a window of 190 to 235 KB. It opens 310 to 350.
- **Sending counts only in the shares of the indexes.** Row 4 counted it for the documents too, which made that stage no shorter, and the derived rows less even.

## On 250 machines
A burst of 100 took 72 s at the median, and 90 at worst. The epoch was cut at 19 s, its documents took 8.5 s and its indexes 28.6, and the answer
came 12 s later. A usual station was busy for about 12 s of that epoch. These causes were found in the logs and profiles.

1. **Every stage waited for one source.** Four fifths of the jobs of indexes got their last rows within one second, 14 s after they began. A usual station's profile
   has under 1 s of packing. Large work yielded before each step, to let small calls through. Beside a goroutine that never yields, each yield takes 20 ms,
   and a source with 244 pullers had over a thousand steps. In a throwaway test, 500 steps of 0.2 ms took **9.9 s, and 0.21 s once they yielded by time.** We have no profile
   of the slow source itself. The end of a pull also took a turn of its own.
2. **Calls were sorted twice.** A large run is relayed to two custodians. If it waits, the others get it from those, and did not know which
   station had taken it. Nobody whom they asked had it in hand, so they sorted and offered it again, without yielding. A relay now names the taker.
3. **The rebase waited 8 s,** just after a station was benched, while other jobs logged fetches as long. A benched builder now keeps the tasks that have far fewer rows than it would have to send.
4. **The stations stood idle for 11 s,** waiting for the whole burst, and two calls missed it all the same. The usual job of their epoch took 2 s a stage.
   With so small a fixed part, the wait is 5 s at most. That is reasoned; [the model](waiting-for-a-burst.md) had preferred the long wait by 3 s. [The model was right.](stages-among-hundreds.md)

A second burst on those machines took 69 and 88 s. Its build had **none of these four changes, so none is measured at that size.** It showed two more costs, whose
cures are not measured either. Half of the sequencer's second for listing tasks went in reading the top tree, which it now does during the uploads. And the fleet's
packets doubled around the cut, probably as runs that had waited 5 to 10 s were relayed to their other custodians. A large run is now left for 15 s more.
The sequencer took 4 s from the cut to its orders, and 2.5 s between the stages. Its own steps are under 2 s of its profile for the whole burst, but system time and the host took two thirds of its core.

## What failed
- **Cutting the next epoch as soon as the last has its documents,** if no upload is coming ([patch](trials/early-cut.patch)). In the model of 26 stations,
  the slowest call had its root 1.6 s later.
- **Restarting BBR around a boat's bursts,** as between stations: the median of 12 queries took 3.4 s, against 3.3. The window is kept as it is. But with 0.5% loss,
  a window of 200 packets loses one in most round trips, and then doesn't grow. So it gains 1.4 times a round trip, not 2.
- **The model saw no gain** in counting sending, or in placing new segments freely. Its stations tell no speeds, and its tail is the slow ones. Counting rewritten leaves gained 1.3 s in it.
- **Building on any block's last key** let a source that repeats one short block pass for having no earlier rows. The sums caught it, but the epoch failed, where
  the source should have been blamed. Only a full block counts before the end.

## Not built
- Several connections to a boat would each lose less, and might save 1 s of a query and 0.7 s of an upload at 300 ms (estimates).
- Documents in waves during the uploads, under one stage of indexes. Two waves' rows for one key need an order, and so does their replay.
- Packing rows before they are asked for. The station that ends the documents last has no time for it, and the indexes wait for that one.
- Offering a call before its second disk would save small calls 0.1 to 0.3 s. They take 2.1 to 2.5 s at the median and 2.6 to 3.1 at worst, nearly all in round trips.
