# The stages of an epoch among hundreds

## The problem
In [the rehearsal's](rehearsal.md) second burst, the last upload ended at 19 s and the root came at 61. These findings are from that run's logs, and from each machine's counters.

- **The counts of TCP segments seem to include the test network's own.** A station with nothing to do has about 1,300 a second, in a rhythm of two seconds. And the counts fit a tunnel over TCP, in which
  each of our packets makes about three. So the sequencer's "8,000 a second" each way would be about 4,400 of ours in all. That is inferred: no packet was traced.
- **Nearly half of the packets of the indexes' pulls were acknowledgements,** by the same arithmetic. Packets are about 4 s of a usual station's 10.7 s of work in that stage.
- **The stage's tail is a few slow machines, whose cores were full throughout.** The last three worked for 17.5 to 20.2 s, with usual shares. Their pulses had not shown them:
  only 12 of 238 stations got a smaller share.

## Each change by itself
| Change | Measured on | Before | After |
|---|---|---|---|
| Stations turn `TCP_QUICKACK` off | Packets of a pull of 63 KB, between two links on one machine | 102 | 80 |
| | The same on bare sockets at 200 ms and 0.5% loss, 1,500 times ([program](trials/count-acks.patch)) | 82 | 71 |
| | Their median and 99th percentile, ms | 235; 686 | 235; 679 |
| Routine messages go with pulses, or answer them | The sequencer's writes and reads in ten seconds of a burst, counted in `make capacity` with its 5,000 pulses added | 14,200 | 10,900 |
| A station that was slow at the documents gets less of the indexes | The most work of any station, in a replay of the rehearsal's figures, s | 20.2 | 17.2 |
| The sequencer sends large calls on | Not measured. It had sorted one, for 0.8 s | | |

None of these is a time on many machines.
