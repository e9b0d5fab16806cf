# Even sources of rows among hundreds

*This describes [a trial](trials/faster-calls.md). Its weights have since been taken into the product, and its rebase has not.*

## The problem
On 250 machines, a burst's epoch took 22 s ([the rehearsal](rehearsal.md#what-bounds-it)). By each machine's counters, the mean station was busy for 11 of them, and the slowest for 18.
Each source of derived rows sent at a steady rate, with its core full, until it was done. That took 2.5 s for one that had 58,000 documents, 4.7 s for 81,000 and 7.5 s for 147,000.
Every job of indexes waited for the last source.

Shares of documents had 34,000 to 161,000 rows. They were even by [effort](the-critical-path.md), in which an old leaf counts as eight rows. That fits one machine, where a row costs little to move.
On those machines it counted as about four within the stage, and little more than one if the sending of the derived rows is included.

## The options
`TestShares_evenRowsAmongHundreds` gives the real assembler made-up tasks like that burst's. With the old weights its shares are like the real ones, of which a tenth had over 107,000 rows.
Cells are thousands of rows, and the means of three seeds. The median share has 82, and the largest single segment 109.

| Each with those above it | A tenth have over | The most | Built by no custodian, of 20,000 |
|---|---|---|---|
| The old weights | 111 | 151 | 470 |
| A leaf counts as two rows, and one more copy as an eighth of a row | 103 | 137 | 1,800 |
| New segments of half a share or more are given out first | 102 | 130 | 1,310 |
| **A station is relieved at 1.07 times the mean, not 1.15** | **96** | **123** | **2,260** |

So the last source has 18% fewer rows, which should save about 1.5 s of sending. It costs 3% more copies of the documents.
**The like for the indexes failed.** If a row that is sent counts as much as one that is applied, light sources get larger shares. In `TestSlowStation_costs`, a thin link
at one owner of 250 then cost 5.7 s, where 5 are allowed. It costs 4.3 with the indexes' old weights, so those stay.

**None of this has been timed on many machines.** `make capacity` shows no gain from such weights: its slowest call takes 49.2 s with or without. Nor does it gain by giving the stations
that have taken calls fewer documents. Fleets of under 100 keep the old weights.

## The rebase
It took 2.4 s after the large epoch, half of it for the documents. Those are now built on the partial root, once half of the large epoch's last jobs are done.
A small call that comes meanwhile would wait for the other half. So the rebase is then given up, and cut again when the large epoch is done.

## Not built
- **A shorter gap between the stages.** It is 2.4 s, of which the sequencer's own steps take 0.8 s there and 0.16 s in `BenchmarkALargeEpoch`. No part of them is over a fifth.
- **Two published epochs,** with a wait of 4 s for the first. The model's slowest call takes 43.9 s against 43.0, and 46.1 if the second is cut as soon as the first has its documents.
