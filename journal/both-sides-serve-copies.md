# Both sides serve copies

**The problem.** On 100 machines of one core, copies were half of all bytes between stations. About 55 stations served none of a burst's, and the others up to 500 MB each,
with full cores for 50 s after the root. A root's hints name the builder on the sequencer's side, and one on the partner's side only if it is no custodian. So every custodian asked the same half.

| Option | Verdict |
|---|---|
| Name both builders | Twice the hints, through the sequencer, for every root. Not built |
| Each custodian asks the builder on its own side | It needs no hint, and was written first. But each segment is then compressed twice, which is 7% of a burst's CPU |
| **For half of the anchors, all ask the unnamed side** | Chosen. They ask its custodians in turn for what each has built, so a quarter of the segments take one more request. Shares of under 24 segments don't bother |

Three more things had been left as they were for one builder:
- A sealed bundle waited for three takers, of whom two came. So the 32 MB filled with dead bundles, and nearly all others were compressed twice.
- A custodian that lagged asked two hinted builders for the same segment at once.
- Each station that was passed over had every other copy at full speed, beside its epochs. In a large fleet the other side's copy now has to do.

## What it gained
One burst each, on 100 machines. They had 12 and 8 million edits, and other changes lie between the two builds, so only the proportions count.

| | Before | After |
|---|---|---|
| Bytes of copies that the median station served, over the mean | 0.05 | 0.98 |
| The busiest, over the mean | 4.0 | 3.5 |
| The second busiest | 3.7 | 2.0 |
| Bytes compressed for each one served | 0.85 | 0.53 |

We infer that the first three rows are the choice of side, and the last the count of takers. Why one station still served so much was not traced.

## Reading every mark after a restart
A station that restarts with copies unchecked reads all the segments that it has marked since. After a load that is its whole share. The reading began in a lull of 3 s, and then went on through
later bursts: it was 23% of three stations' CPU, four minutes after the restart. It now leaves off after the segment in hand, whenever there is a call to serve. That was not measured again.

## What copies cost now
| Share of the stations' CPU in a survey's burst, % | 16 processes, three copies | Three of 100 machines, four copies |
|---|---|---|
| Serving; of that, compressing | 8.0; 7.0 | 8.9; 5.5 |
| Receiving and storing | 5.5 | 6.5 |

That leaves out the system's time for the packets. **Bytes are the larger cost:** 500 to 700 for each edit and copy on those machines, where [its rows](../internal/store/chunk/bundle.go) take about 250.
A sixth of the segments were copied without a builder's list, which suggests splits that leave their group and take old leaves along. Their share of the bytes was not measured.
[Logs of rows](checks-by-two-builders.md#logs-of-rows-or-only-the-newest-versions) would save about half of those bytes, and are still not built.
