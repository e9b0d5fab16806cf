# Overlapping a burst's stages

*This is a trial in the model. Nothing of it is in the product.*

## The problem
At [the full size](full-size.md), stations waited for 47% of a burst. Nothing is built before the cut, at 19 s, and no index before the last document. Either change would be a large one, so we first asked what it could gain at most.

## The bounds
[The patch](trials/overlapping-stages.patch) adds two what-ifs to `make capacity`. Both are kinder than any real design could be.

| Flag | What it plays | What it leaves out |
|---|---|---|
| `--early-indexes S` | Once that share of a side's jobs of documents have ended, the indexes are ordered. A pull from a late holder waits for it, and so do that station's own pulls | The late jobs' rows bring anchors, so the segments of the indexes are not known yet |
| `--early-edits S` | That share of the edits is pulled and applied before the cut, for nothing. All leaves are still rewritten after it | [Those rows have no owners yet](early-epochs.md#the-options), and the cores are taking uploads |

The model's own prices gave 110 s for this burst, with slow building and quick pulls. These were fitted by hand to the real stages:

    go run ./test/sim/capacity --stations 250 --segments 48000 --calls 100 --seeds 4 \
        --costs '{"DocumentEdit":8,"IndexRow":4,"Leaf":80,"Task":700,"MoveEntry":1.3,"SortEdit":6,"Megabyte":85000}'

In three of four sides traced, the median job of documents then took 7 to 8 s and that of indexes 15, against a real 7 and 16. The fourth was slower. A query is a fixed 6 s in the model, where the real median took 11.

| Mean of four seeds, s | The median call | The slowest | Its gain |
|---|---|---|---|
| As it is | 64.8 | 70.1 | |
| Indexes ordered when nine tenths of the documents' jobs have ended | 63.0 | 68.3 | 1.8 |
| When half have | 62.6 | 67.9 | 2.2 |
| Six tenths of the edits applied before the cut | 59.5 | 64.8 | 5.4 |
| Both, with the indexes at half | 58.1 | 63.1 | 7.1 |
| For comparison: all machines are equally fast | 60.7 | 65.6 | 4.6 |
| For comparison: a megabyte costs each end 20 ms in place of 85 | 50.4 | 55.3 | 14.9 |

The slowest call ranged from 64 to 84 s over the seeds, which are the same in each row.

## The outcome
**Neither is worth building.** Together they gain a tenth at most, and leave three times the limit.

- **Early indexes gain little,** presumably as the station that is last with its documents has its own indexes still to do. We had expected most of the 7 s by which the median job ends before the last.
- **Early documents shorten only the smaller stage.** The indexes have three times the rows.
- **Bytes cost most.** While a real station pulled its indexes, its core was full: about 30% for Tidewater, and the rest for interrupts, the test's tunnel and the host. Idle time lies between the stages, and at other stations than the last.

So what is left to gain is in the bytes of the rows, or in machines whose packets cost less. [The first has been looked for.](rows-on-real-machines.md)
