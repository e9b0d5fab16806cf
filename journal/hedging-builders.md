# Hedging slow builders, and why it was taken out

This is about rounds, which [epochs](epochs.md) have since replaced.

**The problem.** A stage lasts as long as its slowest builder, and among dozens of machines one is usually slow.

**What `8de336e` did.** Once three quarters of a stage's shares were done, a share that had taken 1.3 times the median, and 2 s more, was
split between its other custodians. Whichever side finished first counted. The commit records no measurement of a gain, and its tests covered when a share is late and which side counts, but no failure during a hedge.

**What went wrong.** An index builder is told where the derived rows are. The ordinary path gives out that list only while every document segment has a live builder
that holds its rows. The hedge took the list as it stood. If a builder of documents had died after finishing its own share of the indexes, nothing
made its rows again, since no share seemed to need them. The hedges then built without those rows, reported success, and won against the slow builder.

**How it showed.** Eight stations on one machine, 300,000 records, and a commit of 40,000 puts. During the index stage one station is stopped for 4 s,
and another, which has built its share of both stages, is killed.

| Build | Tries | Result |
|---|---|---|
| `f704318` | 1 | `sync` exited 0. A scan found 337,056 records with a position, and the cell index 336,876 |
| The hedge, with [the sums](sums.md) | 8 | It hedged in all. In 7 the sums refused a round, and a later one was right. All 8 roots passed `verify` |
| No hedge, with the sums | 8 | No round was refused, and all 8 roots passed `verify` |

The promise checker had missed it: its commits had at most 4,000 records, and only large rounds were hedged.

**Options.** The hedge could have been given the same condition as the ordinary path. But it was a second way to start builders, with its own rules for calling them
off, and it had no numbers in its favour. So it was reverted, and a slow builder again sets the time of its stage.

**The wrong guess** was that hedging is always safe because every step is a pure function of hashes. The index stage is not: its input is a list of
stations that hold rows, and nothing said when that list was complete. The sums now do.
