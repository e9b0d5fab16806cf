# Five kinds of request took memory outside the budget

**Found by** the tests of the operator's tools.

| At once, on one peer | Peak before, MiB | Now | Cause |
|---|---|---|---|
| Twelve JSON commits of 27 MB | 1,150 | 600 | A body is in memory about five times, and took no hold |
| Sixteen summaries by values of 1 MB | 1,300 to 1,550 | 660 to 690 | A tally looked at its size every 256 records, and these had 200 |
| Four GeoParquet exports of 1 MB records | 1,050 | 595 | The writer took no hold |
| Sixteen of 10 kB records | 1,213 | 590 | The same |
| One of 16,000 fields | 1,090 | 642 | Each column had a page of up to 256 KiB, and a buffer of 32 |
| 300 plain queries over HTTP | Over 1,600 | 594 | Each has spools and buffers of some 5 MiB, and took no hold |
| Four imports of a Parquet file with long texts | 1,200 to 1,285 | 604 | Each could open 384 MiB of pages |

**Fix.** All five draw on [the budget](../one-budget-of-memory.md). A body is spooled, and then takes a hold that lasts as long as
its request. A spool goes to its file after 128 KiB while the budget is spent. An import takes twice its open pages. A tally looks at its size after every 32 KiB of records, and counts its queue once that is as long. An export asks
for four row groups and 32 KiB a column, and the columns' pages share 16 MiB. It no longer writes each page's least and greatest
value into that page's header: 200 MB of long values had made a file of 521. The statistics of each column and the column index remain.

**The first fix had a bug,** which a trial of it found. A body's hold grew as it was read, so two clients that stalled in large
bodies held up every other body of over 200 kB, without end. No hold is now taken while a client is waited for, and over
HTTP none of these waits outlasts the request's timeout.

**So had the second.** Each search first took a hold of 10 MiB. Two dozen that only waited for a silent station then kept out a kept query, which got 503. Searches now take no hold, as their spools can do with less.

**Cost.** Large requests wait their turn. A JSON body of over 4 MiB needs that room in `TMPDIR`. An export of over 64 columns has
smaller pages.

**Tests.** `TestLargeBodiesWaitForMemory`, `TestStalledBodiesHoldUpNoOther`, `TestASpoolHoldsLittleWhileTheBudgetIsSpent`, `TestSearchesThatWaitHoldUpNoOther`, `TestLargeParquetPagesWaitForMemory`,
`TestATallyOfLongValuesAsksForRoomAsItGrows`, `TestGeoParquetAsksForTheMemoryThatItTakes`.
