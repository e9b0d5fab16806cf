# What a packet costs on real machines

## The problem
While rows move, a station's one core is full, and [three fifths of it](rows-on-real-machines.md) go to the kernel, the test's network and
the host. A quarter of the packets carry no data. [A trial](packets-of-a-stage.md) had cut a short pull's packets by a quarter,
on one machine, where a packet costs next to nothing. Was that worth taking in, or any other way of sending?

## The measurement
A burst takes minutes of a hundred machines, and varies by more than any of these could gain. So [a small program](trials/all-pairs.patch)
tried each way on bare TCP. In two groups of 50 one-core machines, on [the usual links](../docs/scale.md), each sent 512 KiB to each of the
others, with about 1.3 s of other work in all. That is 25.7 MB each way. One group took the ways in the other's reverse order.
The figures are means of the 100 machines, in one pass. "Network" is all CPU time but the program's own in user space.

| Way | Packets with data; without | Sent again | Network, ms | The last byte, s |
|---|---|---|---|---|
| **As the product:** blocks of 128 KiB, with BBR restarted between them | 18,005; 3,124 | 169 | 3,365 | 4.96 |
| The reader waits 25 ms for more | 18,007; 3,489 | 171 | 3,364 | 5.01 |
| That, with the window narrowed, so that Linux leaves the acknowledgement to the read | 18,009; 2,652 | 173 | 3,325 | 5.00 |
| A block leaves at once, by switching off BBR's pacing for the write | 17,996; 4,963 | 160 | 3,565 | 5.30 |
| Both of the last two | 18,036; 2,625 | 200 | 3,307 | 5.15 |
| No restarts | 18,009; 3,302 | 173 | 3,331 | 5.01 |
| One block of 512 KiB | 18,196; 3,199 | 406 | 3,380 | 4.70 |
| Blocks of 32 KiB | 18,128; 5,381 | 96 | 3,612 | 5.64 |

- **The cost is the data.** An acknowledgement costs its two ends about 0.11 ms, and a full packet 0.17. All acknowledgements together are a tenth of the whole.
- **The product is at this floor.** In a burst of 40 calls on the same machines, a station sent and received 97 MB, and its machine spent 12.7 s
  outside the process. That is 65 ns a byte at each end, and the table's first row is 65 too. It sent 0.4% again, which is just the links' loss.
- **Slow starts don't show.** The core was busy for 4.7 s of the 5.0.
- **Short blocks do.** So rows should not be cut finer than they are, to start jobs sooner.

**The wrong guess** was that BBR's pacing, which wakes the machine for every few packets, was much of the cost. Context switches and interrupts were the same without it.
The other was that a count of packets predicts the cost: with 15% fewer acknowledgements the gain was 1%.

## What was changed
Window updates between stations now wait for another frame, or until a sixteenth of the window is owed, and no longer go alone after 240 ms.
That deletes a timer. On [the earlier trial's links](packets-of-a-stage.md#one-acknowledgement-for-a-train), with 500 pulls each:

| Packets of a pull, both ways | 63 KB | 170 KB |
|---|---|---|
| Before | 73.7 | 166.3 |
| After | 69.7 | 158.2 |

Their median times were the same within 15 ms. By the prices above, that is 3% of the network's cost, or 0.4 s of a station's in a burst. It was not timed by itself.

## Not taken
The narrowed window, for 1% and 160 lines that lean on the kernel's inner workings. Only fewer bytes can gain more than a tenth.
