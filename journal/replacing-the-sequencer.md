# Replacing the sequencer

**Problem.** A station followed the highest station that said it led, for as long as the stream lasted. [The simulator](simulator.md) showed four faults of that rule.
A sequencer whose disk hung was never replaced. A station that could reach all but the sequencer waited for ever. A sequencer that came back
took the lead at once, from a stand-in in the middle of an epoch. And a silent one was replaced only after two timeouts.

**Choice.** Each station names its sequencer in a heartbeat that waits for its disk, and one rule picks among those named: one that most stations follow, or else the one of highest rank.
[docs/protocol.md](../docs/protocol.md#who-leads) has the details. The greeting and its timeout went, and so did the second try after silence.

| Question | Chosen | Passed over, and why |
|---|---|---|
| Who notices a hung disk? | Everyone, by missing heartbeats. The station is one of its own followers, so it steps down by the same rule | The station announcing it. A hung disk can block whatever would send that. Or followers judging by progress: a long epoch looks the same |
| What does the heartbeat write? | Nothing. It syncs what others have written, which costs nothing at rest | A write each second. An idle disk could never sleep, and nobody is waiting for it then |
| How does a station get round a cut link? | It sends offers through the station that named the sequencer, and takes no jobs | Relaying its whole stream. It would get jobs whose rows it can't pull. Moving the lead, which lets one bad link depose any sequencer. A tunnel in the link layer, which would mend pulls too, but is far more code |
| Does the lead ever go back? | Yes, between large epochs | Never. But boats of a large fleet avoid the first in line, and not the sequencer, whom they don't know |
| When is a stand-in firm? | While most stations follow it, until the other has followed it for 5 s and their roots are merged | Only while it has a large epoch, which alone of these was built. After a split, the smaller side's sequencer then led with the smaller root, and settled the larger side's 2.2 million edits again. The slowest large call took 49 s, against 33 |

## Measurements

**Simulated** (`TestWhatALostSequencerCosts`). Nine stations take twelve calls of 300,000 edits and a small call each second, and the fault strikes at six moments.
These are the seconds by which the slowest call at another station exceeds that of the same run without the fault.

| The sequencer | Small, before | Small | Large, before | Large | Segments built in vain |
|---|---|---|---|---|---|
| is killed | 1.9 | 0.8 | 2 to 5 | 1 to 8 | 0, as before |
| restarts after 5 s | 1.9 | 1.6 | 2 to 8 | 0 to 5 | 0, from 94 |
| stops | 11.1 | 5.6 | 7 to 16 | 4 to 11 | 0, as before |
| stops for 10 s | 11.2 | 5.6 | 9 to 27 | 3 to 10 | 0, from 9 |
| is cut off | 11.3 | 5.6 | 11 to 16 | 4 to 12 | 0, as before |
| has a hung disk | no answer | 8.3 | no answer | 6 to 14 | 0 |
| can't be reached by one station | no answer | 5.8 | no answer | 5 to 16 | 22 to 30 |
| For comparison, an owner stops | 5.9 | 5.8 | 2 to 10 | 3 to 11 | 0, as before |

The target for silence is 8 s. **Large calls miss it at two or three of the six moments,** as they do when any owner stops: after 4.5 s of silence, its ninth of the work must still be done again.

**Real processes,** on one busy machine, old and new in turn. Times are of the slowest call, in seconds. Every answer was right.

    portcall --records 300000 --stations 6 --earlier 20 --boats 2 --edits 50000 --results 20000 --small 6 --station-rtt 150ms --procs 1 --seed N

| | Large, before | Large | Small, before | Small |
|---|---|---|---|---|
| No fault | 11.6, 9.7, 8.3, 7.9, 8.9 | 8.8, 9.4, 9.9, 8.9, 8.0 | 3.1, 3.0, 2.6, 2.9, 3.1 | 3.2, 3.0, 3.7, 2.9, 2.8 |
| `--kill coordinator --silent` | 20.3, 21.8, 21.7 | 14.5, 16.0, 15.5 | 13.7, 14.4, 14.6 | 7.9, 7.9, 8.1 |
| The sequencer and one other are cut off from the rest for 45 s, by a change to that tool which was not kept | 21.7, 27.1, 20.5 | 16.8, 19.4, 22.1 | 19.2, 22.2, 47.8 | 18.9, 28.2, 20.5 |

So a silent sequencer costs these large calls about 6 s, where it cost 12. The last row counts boats on both sides, as the tool doesn't say where they called; it is about twice the time without a fault for large calls, and far more for small ones.
The first pair without a fault was made again, as the machine's disk had filled up.
The checker's `sequencer-hung` freezes the sequencer's file system, and the next sync elsewhere was fresh after 7.8 and 8.1 s, in two runs. With `sequencer-hidden` it was after 7.8 and 6.2 s. Before, both ended in errors after two minutes or more.
Simulator seeds 1 to 2,000 and 20001 to 24000 had no violation in 308,727 faults, and the checker passed seeds 9102 to 9105.
**None of this has run on a large fleet.** There a sequencer that is too busy to get a heartbeat out for 8 s is replaced, where the link's own pings used to keep it.

**A site cut off for 45 s,** simulated, with a second burst after the heal (`TestWhatASiteThatIsCutOffCosts`). Each figure is the worst of six moments.

| The site | Large calls elsewhere, times as long | Small calls elsewhere, s, against 2 | Its own end after the heal, s |
|---|---|---|---|
| The sequencer's | 1.7, from 2.0 | **30**, from 59 | **33**, from 57 |
| The standby's | 1.7, from 1.6 | **27**, from 28 | **32**, as before |
| A third | 1.8, from 1.7 | **18**, from 16 | 19, as before |

Large calls meet the target of twice as long. **Small calls miss it,** and the site's own miss their 30 s in 3 runs of 18. After the heal the witnesses learn the site's root, and no vote is fresh until its large commits have been settled again.
A remedy, which was not built as it changes what `fresh` promises: fresh roots form a chain, so a head that lacks the last fresh root was never fresh itself, and witnesses needn't object to it.

## Other changes to the sequencer

**Each station's calls in turn.** In [the model of costs](simulator.md#backlog-and-overload), 3,750 calls at once on 250 stations are settled at 150 and 143 a minute on two fleets. That is 93% and 94% of
their rates with 375 calls. On the first, it was 121 and 78%. Inserting each call at its turn was passed over, as the places that earlier calls were told would be wrong. The queue is dealt out again
whenever a quarter of it is new. The sequencer's work is 343 statements for each of 1,000 waiting calls, and 330 for each of 4,000. This has not run on real stations.

**A group that is down.** The assembler knows which offers have rows for which tasks, so the calls that can't have led to the missing segments go again together.
Of 30 simulated large calls, 3 need the group. The others' median is 10.8 s, from 25.9, and their slowest 18.2, from 38.8. With no fault both are 7, so **they are still delayed.**
For a segment of an index, the blame goes only as far as a job of documents. Real calls share their jobs with more others than these do, so they will often be halved as before. To do better, those jobs must report whose rows fall in the missing segments.

**Two seeds.** Seed 22290 adopted a root on a comparison with a tip that had since moved. They are now compared again. Seed 21863 recomputed the atlas four times, once for each
large call with such a request. An epoch that recomputes now takes all the calls behind it. Each seed failed before its fix and passed after it, with the same checks, before the election changed what every seed does.

## Small calls: nothing was gained
Ashore, a small call waits for six round trips: the second copy of its run, the documents, the indexes, their copies, the vote, and half each for the offer and the answer. Behind a rebase it
also waits for that epoch's two stages, and for the vote on a large root. In the model of costs, amid bursts of large calls, the seconds go like this.

| Step | Mean, on 26 stations | Worst | Mean, on 250 | Worst |
|---|---|---|---|---|
| Link up, upload and second copy | 1.08 | 1.20 | 1.08 | 1.25 |
| The offer | 0.10 | 0.16 | 0.11 | 0.19 |
| Waiting for an epoch to be cut | 0.01 | 0.07 | 0.08 | 0.77 |
| Documents, and waiting for the epoch before | 0.39 | 0.72 | 0.52 | 1.61 |
| Indexes and their copies | 0.97 | 1.43 | 0.98 | 1.91 |
| Waiting for the last vote | 0.00 | 0.00 | 0.01 | 0.10 |
| The vote and the answer | 0.29 | 0.48 | 0.33 | 0.64 |
| The query, which the model fixes | 1.50 | 1.50 | 1.50 | 1.50 |

Offering a run while its second copy is made was tried in the model only. On 24 fleets of 26 it took the median from 4.34 s to 4.17, and the slowest from 5.24 to 4.99. It was not built: an epoch
would have to wait for word that each of its runs is safe, and one slow copy would hold up the lane. With no waiting at busy cores, the same figures are 3.43 and 3.99.
**So the target of 3 s is missed,** and the queues at the sequencer are not the reason. What is left is the copies of small epochs, and the cores.

## Wrong guesses
- That heartbeats were slowing small calls in the model of costs, whose test then read 4.7 s on its three fleets. On 24 fleets the means were 4.37 with them and 4.34 before. The model now leaves them out, as it does the pings that they replace.
- That a station behind a relay would get its root like any other. Its syncs took 5 to 6 s on loopback, and we infer that 3 of them went in waiting for a broadcast from the station that it couldn't reach. It now asks the relay at once, and they take 0.1 s.

## A second backup, which is not in the product
If the standby is too busy to take over, the station that leads in its place has no backup of the large lane. [A patch](trials/second-backup.patch) gives one to the next in line too, with a
scenario that fails without it. Waiting for a late backup would have slowed every loss of a site.

Its messages moved the simulator's chances, and two tests of faults then failed. By their traces, both are races that **the product has without the patch too.**

- `TestLostBuilder_failsNoEpoch`: a small epoch failed for want of a segment that the one before had just made again. Only the repairs of published epochs are waited for. The patch waits for the small lane's too, and that test then passes.
- `TestWhatASiteThatIsCutOffCosts`: after a heal, the sequencer gathered a root of the other side that was outdated a moment later. The later one waited for that epoch, and then needed another. Calls took 53 s, where 45 are allowed.
  **Gathering it at once did not cure that:** they took 50 s, and another case rose to 55. So the patch was left out.
