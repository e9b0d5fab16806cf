# The packets of a stage among hundreds

*This describes [a trial](trials/faster-calls.md) whose code is not in the product.*

## The problem
On 250 machines, an epoch of 100 calls took 22 s ([the rehearsal](rehearsal.md#what-bounds-it), at `7666d2a8`). Each machine's counters by the second rank the causes.

1. **Nearly all cores are full for 4 s while the indexes' rows move,** three fifths of it in the kernel and the host. The last station to end was never idle in that stage.
   So it is bound by CPU for each packet, more than by round trips or losses. A third of a pull's packets carried no data.
2. **The fleet stands idle for 2 to 3 s between the stages,** while the sequencer lists tasks and sends orders. Pulses and small calls have two thirds of its core already.
3. A station that derives more rows sends for longer, by 0.25 s for each 10,000 documents. [Even sources](even-sources.md) deals with that.
4. The cold disk hardly shows: stations wait for it for 2% of the time in which they build.

## One acknowledgement for a train
Linux answers every second packet, unless it can't offer as wide a window as before. Then it leaves the answer to the next read. So from 100 stations on, and at round trips of 40 ms
or more, a waiting reader lowers `TCP_WINDOW_CLAMP` by 4 KiB. It waits while full packets keep coming, for 32 ms at most, restores the clamp, and reads.
On a kernel that doesn't tell its window, only the waiting remains.

[The trial](trials/count-pulls.patch) has one station pull from a hundred, at 170 ms and 0.5% loss, with no offload:
`unshare -n mirror link.test -test.run xx -test.bench Pulls -test.benchtime 5x -test.cpu 1`. Each figure is of 300 or 500 pulls, on a busy machine.

| Packets of one pull, both ways | 63 KB | 25 KB | 1 MiB, with a short request |
|---|---|---|---|
| Before | 73.9 | 36.8 | 959 |
| With trains | 60.8 | 30.1 | 899 |
| And window updates wait for another frame, however long; `TCP_QUICKACK` is turned off again at each tick | 55.5 | 25.8 | 904 |
| And small messages share one look at the socket | 56.8 | 25.7 | 902 |
| The floor: the request's 5 KB and the rows | 48 | 22 | 726 |

The median pull of 63 KB took 231 ms before and 244 after. Most of what is left above the floor follows a lost packet. A long transfer gains little, as its window must stay free to grow.

Two things went wrong at first. A narrowed window wore down by the bytes of each small message, so it is left free once it has lost an eighth. And eight system calls for each message
took 6% of the CPU of 104 stations, hence the last row.

## The sequencer between the stages
None of these was timed by itself.

| Change | Gain |
|---|---|
| An order names a holder by four bytes, if its station has the sequencer's roster | 50 bytes an input to 23, or 6.6 KB of an order among 244 |
| The keys of long orders and reports are compressed | Over half of their bytes, on a test's made-up keys |
| Top nodes are cached as they are written | Reading top nodes was 0.65 s of the sequencer's 2.8 s of listing, assigning and assembling, in a burst's profile |
| The next step is prepared after 7 ms for each station, and not after 300 ms | It had taken 0.35 s of CPU in two epochs, while orders were leaving |

## On 104 stations of one machine
Five calls of 80,000 edits and two small ones, with stations 50 to 300 ms apart and 0.5% loss between them. There was one run of each build, after a wave to warm up, and all answers were right.
The old build ran second, on the same fleet with a fifth more segments, and on a quieter machine.

| Until the last root | Before | After |
|---|---|---|
| Thousands of packets between stations | 384 | 310 |
| Stations' CPU, s | 63 | 57 |
| The documents and the indexes, s | 2.8 + 3.6 | 2.6 + 4.0 |
| The slowest call, s | 13.7 | 14.2 |

**So it shows fewer packets, and no gain in time.** A pair has only 9 KB there, and a packet costs next to nothing. Nothing here has been run on many machines.
On the six stations of `portcall --case quick`, two runs of each gave the same bytes and CPU, within the noise.

## Not built
The gains are estimates.

- **Packing a holder's dense runs of rows while it waits for the orders.** Packing is 1.1 s of a station's CPU, and a station is idle for 4 s before it. About half could move. This is the next thing to try.
- **Bounds without their ids in a pull's request** would save two packets of 57. A hot spot has thousands of rows under such a bound, so the holder would have to ask back.
- **Pulling rows before the orders come.** Owners would have to be guessed, and the guess is worst where the rows are most.
- **Reading old leaves ahead.** Only the rows say which, and it would save no CPU.
- **Spacing a job's requests.** A usual station sent 660 segments again as the stage began. The counters can't tell ours from the tunnel's, and the cores were full all the same.
