# Cheaper steps before the root

*This describes [a trial](trials/faster-calls.md). The product has since taken parts of it: [its changes to rows](each-row-once.md) and [its deltas](cold-leaves.md#each-change-by-itself).*

The stations' CPU until the root was 0.71 of `5e6d719c`'s for a survey burst, and the aim was 0.5. The profile was flat, so this is many small changes.
The first five below took a seventh off. **That is less than the three tenths that were needed.**

The machine (Zen 5, virtual) had a load average of 20 to 200 on 32 cores. Fleets ran in pairs, side by side, once each, with their folders in memory.
The number of epochs differs from run to run, and moves a total by more than any change here. So go by the steps.

## The budget
Milliseconds for one call at `d98252e2`, from the stations' profiles in `bench portcall --case burst`, `burst,scattered` and `burst-sparse`. The rooflines are estimates.

| Step | Survey | Scattered | Sparse | Roofline, survey |
|---|---|---|---|---|
| Decoding, checking and sorting edits | 700 | 605 | 21 | 290 |
| Merging, deriving, sums | 415 | 520 | 23 | 200 |
| Sorting derived rows, and reading them in order | 450 | 660 | 28 | 150 |
| Rows: columns; zstd; unpacking and merging | 445; 430; 400 | 440; 445; 560 | 93 | 430 |
| Finding, reading and unpacking leaves | 525 | 1,190 | 385 | 170 |
| Splicing; hashing | 300; 185 | 570; 485 | 150; 110 | 230 |
| Deltas and shortcuts | 400 | 835 | 85 | 100 |
| Packing whole leaves, and trying them | 715 | 405 | 14 | 280 |
| Appending and writing | 225 | 335 | 70 | 100 |
| Links | 620 | 630 | 145 | 120 |
| The collector, the scheduler and the rest | 380 | 480 | 345 | |
| **All** | **6,180** | **8,150** | **1,470** | **2,100** |

Go's profiler misses two costs that `perf` showed on six stations: Go's monitor thread, 2 to 7% more, and first touches of new memory, 2 to 7% within those steps.

## Each change by itself
Codecs were timed on samples of what stations had really been given, as the mean of each sample's best of 15. Pairs are survey / scattered.
The last column is from `perf`, for three survey calls at six stations.

| Change | Alone, before | After | On stations, ms |
|---|---|---|---|
| Cells are listed, cut and classed without branches. The bytes are the same | 14.6 / 14.7 µs a leaf | 10.5 / 10.8 | Whole leaves: 2,164 to 1,705 |
| A delta pairs rows by key, and compares them field by field | 7.7 / 5.2 µs; 1,388 / 959 bytes | 4.9 / 3.9; 1,414 / 1,012 | With shortcuts: 1,260 to 757 |
| Edits are decoded in reused memory, and columns are prefetched | 1,250 bytes allocated an edit | 272 | 1,615 to 1,144 |
| Rows go as S2 and a Huffman code | 275 / 313 ns; 61.1 / 78.1 bytes a row | 146 / 155; 63.7 / 80.4 | With their columns: 1,950 to 1,236 |
| A peer of one thread has 500 µs of timer slack | | | The monitor, in all: 1,743 to 970 |
| A station has `GOGC=100` | | | Page faults: 6.8% to 4.0. The collector: 0.5% to 1.2 |
| A pattern is unpacked 16 rows at a time | 4.1 µs a leaf | 3.7 | |
| Nodes above the leaves are stored with S2 | 1,753 / 2,429 bytes | 1,759 / 2,433 | Not timed. zstd of nodes was 2% |

Five more were not timed apart: neighbouring whole leaves are read in one call; so are the deltas behind shortcuts; the sort's cache misses overlap;
a frame is appended without a copy in between; and a commit's ids go in a flat table. Each had 1 to 5% of a profile to gain from.

**Deltas.** We expected a third of the time, and got two thirds: each changed field costs a wrong guess of the processor either way.
The first version was 10 to 15% larger. It missed that a record's head keeps the one before it a few bytes in, and that index keys end alike.
What is left is names that only a row further off has, which the search found. On a link the deltas are no larger, but 1 to 2% more leaves are stored whole.
The search remains for long values, and for chunks that are not nodes. The tree's builder no longer tracks what it copies.

**Rows.** [An earlier trial](row-blocks.md) found this trade even. But zstd took 500 to 600 ns a row on 16 stations, probably as its tables leave the cache between blocks.
It costs about 1% of all bytes between stations. That trial found 17% more on the North Sea's rows, which was not measured again.

**Timer slack** was left out before, as a thread that waits for a cold disk keeps the processor for up to twice the slack.
In the first burst of the third rehearsal on 250 machines, waiting for the disk was at most 2% of the time. A slower disk was not tried.

## Beside `5e6d719c`
These are single pairs at six stations, of a build that also has other changes of the same day. All answers were right.

| As a ratio | Scattered | Sparse | Hot | Moves | Contested | Large records |
|---|---|---|---|---|---|---|
| CPU until the root | 0.43 | 0.53 | 0.66 | 0.68 | 0.56 | **1.18** |
| CPU in all | 0.52 | 0.52 | 0.80 | 0.74 | 0.66 | 0.94 |
| Bytes between stations | 0.72 | 0.81 | 0.83 | 0.82 | 0.77 | **1.06** |

Why large records cost more was not found.

## What failed
- **Longer chains** ([the patch](trials/longer-chains.patch), on `fccea74c`). With much the same limits, six stations took 2% less CPU until the root, and sent 2% less.
  But leaves took 2 to 6% more room, and the full burst gained nothing in one pair of runs: 54.7 s against 48.4.
- **Huge pages** took 10 to 13 µs for each 4 KiB first touched, against 2.4. Having the kernel fill 128 KiB at once gained nothing.
- **`GOGC=50`** spent on collecting two thirds of what it saved in page faults before the root.
- **Splices from five bytes,** not eight, saved under 1% of a delta.

## What is left
But for copying memory and system calls, no function is over 4%. The largest sums are moving rows (a fifth), links (a tenth), and packing and trying whole leaves (a tenth).
A leaf is rewritten once for each epoch that touches it, so every further epoch in a burst adds to this.
A sparse build still looks its leaves up one at a time, and the index still gives its pages to whichever lists come first.

## Tests that changed
`TestExpect/reads_neighbours_at_once` replaces `reads_an_epochs_deltas_at_once`, and allows fewer reads. `TestDeltaWithKnownSplices` calls the search itself,
with the same assertions. The helper of `test/attack` that forges a block of rows makes the new form.
