# Three kinds of request took memory outside the budget

**Found by** the tests of the operator's tools.

| At once, on one peer | Peak before, MiB | Now | Cause |
|---|---|---|---|
| Twelve JSON commits of 27 MB | 1,150 | 600 | A body is in memory about five times, and took no hold |
| Sixteen summaries by values of 1 MB | 1,300 to 1,550 | 660 to 690 | A tally looked at its size every 256 records, and these had 200 |
| Four GeoParquet exports of 1 MB records | 1,050 | 595 | The writer took no hold |
| Sixteen of 10 kB records | 1,213 | 590 | The same |
| One of 16,000 fields | 1,090 | 642 | Each column had a page of up to 256 KiB, and a buffer of 32 |

**Fix.** All three draw on [the budget](../one-budget-of-memory.md). A body's hold grows as it is read, and lasts as long as
its request. A tally looks at its size after every 32 KiB of records, and counts its queue once that is as long. An export asks
for four row groups and 32 KiB a column, and the columns' pages share 16 MiB. It no longer writes each page's least and greatest
value into that page's header: 200 MB of long values had made a file of 521. The statistics of each column and the column index remain.

**Cost.** Large bodies and exports wait their turn, behind a client that stalls in the middle of a large body too. A table of
over 64 columns has smaller pages.

**Tests.** `TestLargeBodiesWaitForMemory`, `TestATallyOfLongValuesAsksForRoomAsItGrows`, `TestGeoParquetAsksForTheMemoryThatItTakes`.
