# The stages of an epoch among hundreds

## The problem
On 250 machines, a burst's last upload ended at 19 s and its root came at 61 ([the rehearsal](rehearsal.md), at `e7727294`). A second fleet, at `63ded7ef`, cut the burst
into two epochs, and had its last root at 82 s. These findings are from those runs' logs, and from each machine's counters by the second.

1. **Two epochs lose.** One of 40 calls took 27 s, where one of 100 had taken 37. Its rebase took 7.5 s beside the next epoch, and its copies ran beside that one's indexes.
   We had reasoned that the fixed part of an epoch was 5 s. We had timed the usual job, but every stage waits for the slowest.
2. **Copies did not give way to the jobs that they starved.** A job counted as wanting the processor for 10 ms after each of its pauses. One that is kept from the
   processor makes none. Four stations built for 15 to 22 s in place of 3, while they sent over 10,000 TCP segments a second. The load's slowest station showed the same.
3. **The tail is a few slow machines, whose cores are full throughout.** In the first run, the last three worked on the indexes for 17.5 to 20.2 s, and the median for 10.7.
   Their pulses had not shown them, and they had usual shares. In the second run one station was the last in nine of twelve stages, and still got far more than the usual rows in the burst.
4. **Runs were relayed between two stages.** Each of a run's three holders sends it to the custodians that lack it, as soon as it is idle. Some stations then sent as many packets in
   3 s as the whole stage of the indexes takes. The cause is read from the code and the timing, as nothing logs those relays.
5. **Nearly half of the pulls' packets were acknowledgements.** After a pause Linux acknowledges each packet by itself for a while, and a pull among hundreds has only about 50.
6. **The counts of TCP segments seem to include the test network's own.** A station with nothing to do has about 1,300 a second. And the counts fit a tunnel over TCP, in which each of our
   packets makes three at each end. So the sequencer's 8,000 a second each way would be about 4,400 of ours in all: pulses, heartbeats, news of lanes, uploads and copies, small calls, and
   an acknowledgement for each. No packet was traced. On one machine, the idle sequencer of 100 stations has about 670.

## Each change by itself
**None of these figures is a time on many machines.** "The model" is `make capacity`, with two or three seeds.

| Change | Measured on | Before | After |
|---|---|---|---|
| An epoch among 250 waits up to 11 s for a burst | The slowest call in the model, s | 62.8 | 60.7 |
| It then waits up to 7 s for the last upload | Not measured. The second run's last offers came at 20.9 and 25.9 s, and the first at 8.7 | | |
| A large job that has all its inputs counts as wanting the processor | Not measured | | |
| A station that is slow at its shares has a **drag,** and gets less | The slowest call in the model, whose stations send no pulses, s | 60.7 | 59.7 |
| | The same if speeds spread by 30% and not 13% | 83.4 | 73.0 |
| | Three bursts at 25%, one seed; and the MB that jobs fetch for a call | 140; 0.4 | 112; 8.2 |
| Further copies of a large run wait a minute, unless a station that should have it ails | Not measured. Meanwhile it is on three disks, or two if a relay broke | | |
| Stations turn `TCP_QUICKACK` off | Packets of a pull of 63 KB, between two links on one machine | 102 | 80 |
| | The same on bare sockets at 200 ms and 0.5% loss, 1,500 times ([program](trials/count-acks.patch)) | 82 | 71 |
| | Their median and 99th percentile, ms | 235; 686 | 235; 679 |
| Routine messages go with pulses, or answer them | The sequencer's separate messages in ten seconds of the model's burst, with pulses added and sharing computed | 14,200 | 10,900 |
| The sequencer sends large calls on | Not measured | | |

One run of each on 100 stations of one overloaded machine had the last three changes, and the drag's first form. It showed right answers, and no gain: the slowest call took 12.5 s against 12.0.

## How much to believe a job's time
The first form used only the documents' time, for the same epoch's indexes. Replayed on the first run's figures, it cut the most work of any station from 20.2 s to 17.2.
Believing the whole ratio, and giving quick stations more, raised that to 26.9. The host's steal time gained nothing.

The second run then showed that this was too little. The two stages' times correlated by 0.17 and 0.35, against 0.39, and its slowest station had been known for ten minutes.
So the sequencer keeps the drag from epoch to epoch. It is forgotten with the sequencer.

In a load, most jobs end within seconds of their last rows, and a few seconds more mean nothing. Replayed on those times, without the relief that a smaller share brings,
about 40 stations had their speeds halved. With a sixteenth of the stage's longest job added to each time, about 12 did.

## Not explained
Under the second run's steady load, a few stations built for up to 27 s while their cores were full. Two of them sent far more than they received, and one had been idle just before,
so those were probably no overdue copies. They may have been serving boats, or old segments to other jobs. Later, pulls took up to 195 s and calls were sorted again. Neither was traced.

## Not built
- **Fewer pulls at once,** so that a slow station sends before it receives. The usual station would wait 2 s less. But the last ones were never idle, so the stage would hardly be shorter.
- **Shorter bounds in a pull's request.** They are 7 to 10% of its bytes. Cutting them safely needs the neighbouring segments' keys.
- **Fewer pulses and pings.** They are over half of what an idle sequencer handles, but a silent station would be noticed later.
