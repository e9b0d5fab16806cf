# Busy is not slow

**Problem.** [On 250 machines](two-sides-on-250.md), 243 sound stations were benched during a load, 2,500 shares were done again, and the partner was replaced three times in a minute.
In a burst, an epoch failed after 161 s while four stations were swamped.

## Reproducing it
104 real stations on eight cores of one machine benched one, so that shows little: they starve evenly, and a packet costs nothing.

`TestCongestion_redoingDoesNotFeedItself` has simulated stations stall, or lose three quarters of their cores, the more often the more jobs they have. The lengths have a heavy tail,
up to 6 and 12 s. Half the machines are half as fast, and a connection carries 200 kB/s. **Those rates are guesses,** as nothing recorded the real spells. The backlog is three epochs of the largest size.

| Stations; seed | Before: s; benched; shares done again | After | With no benching, s |
|---|---|---|---|
| 120; 0 and 1 | 229; 10; 30 and 327; 10; 47 | 213; 2; 6 and 208; 4; 14 | 205 to 215 |
| 250, with rows and runs four times as large; 0 and 1 | No end in 20 minutes, and 921; 156; 790 | 454; 8; 13 and 570; 15; 36 | 416 to 441 |

With the last form, eight seeds among 120 took 213 s on average, and 212 with no benching. One of them replaced the partner, which has since been given twice the least time too, and stays until its side takes twice as long over an epoch. Single seeds differ by up to an eighth
either way, so the test's first limit, a tenth for each of two, was replaced by a twentieth for four together.

The second row is of the first form of these rules. Its longer runs also had sequencers deposed for a long queue, which is [another fault](deposing.md).

## The causes, and the rules
The rules went in together, so only those with a test of their own have a gain of their own.

| Cause | Rule |
|---|---|
| A symptom had to last a fixed time. Among hundreds, the worst few always pass any such limit | It must last half as long again as the second longest from which a station has lately recovered. A mistake ends in a recovery, and so makes the next rarer. Silence is waited for 7 s at most on that account |
| The leads are the busiest stations, so they stood out | In a large fleet they get twice that patience. The partner is spared large shares, as the sequencer is |
| A successor had seen no recovery yet, and benched itself for its processor in two of four runs | Its spell must last 30 s at first, which fades over four minutes. So a second fault in that time costs more. With 15 s, one run still changed the lead |
| A station that was silent for 2 s lost its finished shares for good, so the stage waited for a whole new job | They count again when it returns, and it returns after 1 s, doubling each time |
| One such silence on the other side had published epochs made again, urgently, for every later one on this | That doubt ends with the bench |
| When all jobs waited for one thing, each was blamed | While over a quarter of a side stands still, only sources are blamed. At most 4% of a side's shares are done again on suspicion at once |
| A lost share went to eight helpers, and then each segment to a stand-in of its own, at every loss | Helpers take the stand-ins' place, and there is only one after a second loss, or if many jobs fail. Idle ones come first |
| A new partner waited 2 s for its side to join, and did without the finished jobs of the rest | In a large fleet it waits while joins keep coming, or over 4% are missing, for 17 s at most |
| A silence that ended in a new stream counted as a usual gap. After an outage, the limit for silence was up to 39 s for minutes | It doesn't count. Found by reading |
| Only the sequencer's side learned which machines are slow at their shares | Each lead keeps its own drags |

**Failing jobs multiplied.** If every job of 120 fails, as for one chunk out of reach, the rounds had 121, 532, 4,585, 7,802, 9,037 and 9,080 jobs. They now have 229 from the second on
(`TestJobsThatAllFailDoNotMultiply`). Six rounds of a fetch's timeout would explain the 161 s, and so many jobs the 25,000 requests at each holder. That run's logs were not checked for it.

Six stations that all stall at times now take 1.12 times as long as with no benching, where they took 1.38 and may take 1.25. That case is no longer excused as a known bug.

## On 100 real machines
A burst of 60 calls benched nobody. Its last job of indexes ended 10 s after nine tenths had. Five stations had been given 1.4 to 1.8 times the usual documents, as a pulse can promise up to twice the usual speed.
But by their machines' counters a row cost them 26, 22, 21, 20 and 16 µs, where the usual one cost 20. Four were among the last eleven. So in a large fleet a pulse only ever lowers a share.
That costs the others about 4% more work. By estimate it would have gained 4 s in that burst, and from 2 s to less than nothing in three later ones.

In two of those, a job's core was busy for 92% of its time, and the busiest used 1.4 and 1.6 times the mean. So the tail is uneven work and speed, and no waiting.
A machine's cost for a row of the indexes correlated by 0.65 with its cost for a document, but by only 0.35 with the time that a drag goes by. **A drag by processor time is the next thing to try.**

All stations were then restarted in mid-burst, and the epoch was built twice. One side had 71 jobs: the first drawing had put every station that was not ready yet on it, and the sides were
presumably drawn again when two more were benched. The first drawing of a large fleet now places all stations.

Sides are judged again 10 s after a change, in place of 20. Among nine simulated stations, a loss late in a burst then costs 14 and 16 s in place of 20 and 21. No case of `TestWhatALostSequencerCosts` got dearer.
Among 250 that made a lost site cost 12 s in place of 9, so a large fleet waits 25.

A large epoch keeps the sides that it is cut under. So what the calls in the queue would lose on uneven sides now counts as time already waited. Among nine, with the sequencer lost
5 s into a burst, the slowest call had taken 16 to 22 s longer than without a fault, by the kind of loss. It now takes from 3 s less to 1 s more.

## What a lead sends among 1,000
These are counted from the encodings, and none was timed.

| Was | Now |
|---|---|
| Every order, even of a small epoch, had the sides: 2.5 kB | Only a stream's first has them |
| The partner got a muster of up to 40 kB at each tick in which any speed had changed, ahead of its assignments | Speeds go only with a large epoch, and only those of its side |
| For each share of documents that was done again, all unfinished jobs of indexes were ordered again: 12 MB | Not those that have their rows, nor any if the first owner has returned |

## Tried, and not taken
- **Twice the least time for the sequencer, as for the partner.** A slow processor then cost 10.4 s, where 10 are allowed.
- **No thin link on one or two late connections, among hundreds.** A real one then cost a large call 5.1 s more, where 5 are allowed, and the congested fleet gained nothing that patience had not.
- **Sparing the partner small jobs too.** The sequencer still counted on it for whole segments, so some were built twice, and the slowest small call took 1.8 s in place of 1.4.
- **Any task may go to the idlest station once its custodians are full.** The simulator's bursts gained nothing, nor did `TestShares_followSpeed`.

## Not built
- **Smaller epochs.** On real machines pulls end when the busiest source does, while the usual station idles half the time. So the fleet is uneven more than congested, and a smaller epoch pays its fixed 20 s more often.
  [Even sources](even-sources.md) are taken in instead.
- **Keeping the work of a failed epoch.** Its halves have other commits, so only the sorts are of use to them.
- **Calling off a stand-in** once the first owner has finished. It is one share's work, and nothing waits for it.
- **A second owner for the end of a straggler's share.** The last job ends 5 to 8 s after the median, and a helper would need about half of that to pull its rows.
- **Giving work only to idle stations.** A dead station's share can't wait for one, and the bounds keep the rest small.
