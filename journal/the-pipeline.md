# The pipeline: what a burst waits for

**The problem.** In `bench portcall --case burst --small 10` the root came 11 to 14 s after the upload. The plan was a pipeline: no call waits for a burst,
builders go on from their own results, light segments need no orders, sources push their rows, and a large call gets its epoch's own root.

**The outcome.** Two of its parts were built, and gained nothing that real processes could show. They are in [the trials](#what-lost). The timeline found another
cost, in [stand-ins](#stand-ins-waited-for-one-node-at-a-time), which is mended. **The aims for large calls are missed,** and nothing here ran on 250 stations.

## The timeline
[A throwaway build](trials/timeline.patch) logs each event and action of the state machines, with the process's CPU time. These are the four runs of the
burst before these changes, and without cheaper building, that had one epoch and 32 quiet cores or nearly that.

| Step | s | It waits for | One-way trips |
|---|---|---|---|
| From the first offer to the last | 1.9 to 2.8 | The boats' links. The cores are idle | 2 for the second disk, and 1 |
| Sorting | 0.2 to 0.3 | Orders for rows that are sorted already | 1 to the partner, and 2 |
| Documents | 3.3 to 3.7 | The busiest core. The mean one works for 2.2 s | An order, a pull, a report: 4 |
| Indexes | 5.1 to 6.1 | Likewise. The mean one works for 4 to 5 s, and has its last rows half-way | 4, and 1 from the partner |
| Rebase, vote and answer | 1.5 to 1.8 | Round trips, and stand-ins | 6, 2 and 1 |

That is 24 trips for a large call, and 12 for a small one: second disk 2, offer 1, partner 1, documents 2, indexes 2, its signature 1, vote 2, answer 1. A stand-in adds 2 for each fetch.

**So the burst is bound by the cores, and not by its trips.** Within a stage, a job's CPU time is nearly its whole time. Pushed rows and standing builders would save
4 trips, or 0.5 s, and the epoch's own root 6. With half the CPU, we expect about 9 s from the first offer to the answer. The aim leaves about 6.
The only larger gain is in the 8 s of the upload, which takes [early epochs](early-epochs.md). Those were not ported to two sides.

100 stations, with four calls of 40,000 edits, ran once on eight cores that were far overloaded, so only their order of events counts. The trips were the same. But a small epoch
has 37 to 46 jobs of indexes on a side, and waits for the slowest, and the next small epoch waits for that. Many jobs of a rebase first fetched a segment from the large epoch's builder. Probably the
overload had put that on the bench.

## Stand-ins waited for one node at a time
A small call's jobs take a few hundredths of a second where the station is a custodian. A stand-in's took up to 2.05 s, of which 0.3 was its fetch. An edit often moves a node's end, and the builder then needs
the next node, which it fetched by itself. On one core it built one task after the other, so those round trips added up. And all that while it counted as urgent, so the station's large job paused for 50 ms at every step.
That may be why two large jobs in our runs took twice their CPU time. Every rebase has such jobs too.

| `TestFollowers`: round trips beyond the first, for edits at 1,000 places | Before | With two followers |
|---|---|---|
| One new row at each | 105 | 5 |
| Forty | 472 | 24 |

The followers cost one more round trip, which the building waits for only if it needs one, and up to three times the bytes. Naming them in the first request would save that trip, but a walk's selection knows only keys.

Each row below is one run of ten small calls on the same 16 stations, at a load of 200 on 32 cores. **So the gains of the parts are not told apart.**

| Median / worst, s | An epoch's longest job | From the offer to the answer |
|---|---|---|
| Before | 0.35 / 1.16 | 1.38 / 2.79 |
| Tasks side by side, and not urgent | 0.43 / 0.70 | 1.46 / 2.13 |
| And followers | 0.51 / 0.96 | 1.36 / 2.46 |
| And the stand-in is near the lead | 0.42 / 1.06 | 1.26 / 1.89 |

**The wrong guess** was that the way to the stand-in was the cost. Moving it near the lead, alone, gained nothing in six quiet runs: it put all of a side's misses in one queue.

## What lost
Both patches apply to `ceaae2d4`, the [early rebase](trials/early-rebase.patch) first, and then the [head start](trials/head-start.patch).

- **Early rebase.** It is cut on the large epoch's partial root once half of its indexes are built. Each side goes on from its own root, without waiting for the seal. A small call that comes has it begun again.
- **Head start.** An idle fleet cuts an epoch once its calls would take until the last upload ends. The epoch with a burst's last call is cut as soon as the one before has its documents.

| The model: 8 calls on 16 stations, whose uploads end over 2.6 s | Last answer, s | Mean answer | At half the CPU |
|---|---|---|---|
| With the early rebase alone | 23.1 | 22.5 | 18.7; 18.2 |
| And the head start | 21.8 | 19.7 | 17.7; 16.1 |
| That, without the early rebase | 22.1 | 20.1 | 18.1; 16.6 |
| That, with it, and the last epoch cut sooner | 21.5 | 19.7 | 17.5; 16.1 |

Among 250 the model's slowest call went from 87 s to 86 with the early rebase, and to 95 with the head start, so that was kept to small fleets. Not sparing the sequencer gained 0.3 s or nothing, and more even shares nothing.

| Real processes, three alternate runs | Before | With both, and near stand-ins |
|---|---|---|
| Slowest call, s | 26.9, 25.9, 26.9 | 25.6, 28.1, 25.8 |
| Median call | 26.5, 24.4, 25.4 | 24.6, 27.4, 24.3 |
| From the later side's root to the answer | 1.8, 1.3, 1.1 | 1.3, 0.9, 1.8 |
| Slowest small call | 4.0, 3.6, 3.6 | 4.2, 4.8, 5.3 |

The model was too hopeful once more. The head start took only one or two calls, as the sequencer's pace was too slow a guess, and the other six or seven took as long as all eight. The near stand-ins
still had their queue of misses, which spoilt this trial's small calls and rebases. So it is worth running again. But the early rebase also made five cases of the simulator miss their limits, with a lost sequencer or a thin link.
Among three stations, one with a thin link, the slowest call took 225 s in place of 152. Leaving it out while any station is down or benched mended none, and they were not traced further.
With both patches, seed 24 ends in a `false lag`, which was not traced either.

## Not built
- **The epoch's own root.** It must hold every root that was fresh before the call began. Witnesses could note their heads at the cut, and vote on those. But every station would then have two heads until the rebase,
  and small calls would wait for that as they do now. It would gain about 1 s.
- **Offering a small call before its second disk** would save two trips, but the vote would have to wait on one station's word. The other ten trips each carry something that the next step needs.

## Tests of faults that changed
| Test | Change | Why it is as strict |
|---|---|---|
| `TestSeededBugsAreCaught` | It searches 300 seeds for each bug but one, in place of 900. Without the sums, incomplete rows must show as sides that differ | Both demand more |

The model of capacity now sorts for the other side during the upload, as the product does. No price changed. Its slowest of 10 calls on 26 stations went from 80 s to about 72.
`TestLostBuilder` found a job that nobody released: the partner had two flights of one name, and told only the owners of the last. That is mended.
