# The speed of exports and imports

On one core, CSV was exported at 67,000 records a second and NDJSON at 340,000. An import did 28,000, where about 110,000
seemed possible.

The runs below are of 300,000 generated records of about 700 bytes, with the builds in turn, on 32 cores that had a load
of 35 to 70 from other work.

## CSV
Each record is parsed twice, for the columns and for the rows, and that was a third of the profile.

| Build | Seconds | CPU seconds |
|---|---|---|
| Before | 2.97, 2.58, 2.68 | 3.01, 2.68, 2.80 |
| Plain lines are cut at their quotes | 1.78, 2.15, 2.26 | 1.87, 2.26, 2.37 |
| And blocks go to eight cores | 1.52, 1.49, 1.50 | 2.47, 2.48, 2.49 |
| NDJSON, for comparison | 1.51 | 1.51 |

The files have the same bytes. With cores to spare the query is the limit. On one core, CSV still takes 1.6 times as long
as NDJSON. To close that, the query would have to write cells from stored fields, with no JSON in between.

## Archives
| Change | Records | Seconds |
|---|---|---|
| That parser, and the deflate that imports use | 300,000 | 7.5 to 5.8 |
| A cache of recent values before the scratch's disk | 1,000,000 in 150,000 events | about 34 to 21, the first by a command and the second in a test |

An archive is still the slowest export. It reads the answer three times on one core.

## Import
The profile is flat. Of 30 µs a record, reading the CSV takes 8, parsing and saving the commit about 7, and settling into
four trees the rest. No function has a tenth by itself.

With several cores, the one goroutine that reads the table sets the pace. Leaving out the summary's checks saved 0.4 to
1.0 s of 5, so they moved to another core:

| Build | Seconds |
|---|---|
| Before | 4.57, 4.20, 5.87, 5.46 |
| Checks on a second core | 3.99, 4.11, 5.04, 4.50 |

That gains nothing on one core, where an import is still at about 33,000 records a second. Cutting cells on a third core
was not tried: a doubtful cell makes the reader survey the table again, through state that is not safe to share.

## A second pass
All figures are CPU seconds, of one or two runs side by side at a load of 60 to 200. Differences under a tenth are within the noise.
On three published files and on generated ones, the records, the CSV files and the archives' tables kept their bytes.

| Change | Input | Before | After |
|---|---|---|---|
| A hashed log before Pebble | Import of 500,000 occurrences with random ids, 51,000 events and 1.05 million measurements | 69.7, and **714 MiB** | 27.6, and 585 MiB |
| Seeking events only if some record has a trace of them; blocks on several cores | An archive of a million scattered records | 53 | 11 |
| The same | An archive of 300,000 survey records | 5.2 | 2.8 |
| Lists are cut at their quotes; 32 MiB of the log's pages are cached | An archive of those 500,000, with a core of events | 22.8 | 12.3 |
| A field's column is guessed from the record before; licences are sought in one pass | CSV of 300,000 | 1.9 to 2.6 | 1.8 |
| And 32 rows for each call of the writer | GeoParquet of 300,000 | 4.8 | 3.4 |
| A large block's columns are compared with a sample of its rows | A boat's `commit` of 417,000; its `import` | 7.1; 7.0 | 5.7; 6.5 |
| One parser for older readings; differences by position; a table of escapes | 300,000 rows with day-first dates | 10.5, 9.8 | 9.4, 9.3 |
| The same | With ISO dates | 9.0, 8.8 | 8.1, 8.4 |
| A revert reuses its cells, and sizes its shares | `revert` of 300,000 patches | 7.6 | 6.4 |

**The scratch.** A join asks its scratch about ten times for each record, and Pebble takes 3 to 5 µs each time, to keep an order that nobody needs.
The log takes 8 bytes of memory for a key, so beyond 6 million keys the rest still go to Pebble.
1.6 million occurrences with a measurement each pass that size, and took 112 s and 576 MiB. All other figures here are of builds with cgo, in which Pebble's memory lies
outside Go's limit. Such a build took 702 MiB for that file, and 692 once Pebble's cache was halved.
With 8 MiB of pages the export with a core of events gained nothing, as it read at random from the file what had fitted in memory.

**The sample.** A first version multiplied the sample's whole size. A test with 20 records over and over showed the mistake: the cost of their first
appearance was multiplied too, and columns won with four times the bytes. It goes by what the sample's second half adds. Rows that only
repeat at a distance of over 128 KiB, and in a way that columns miss, can still get the larger form.

**Day-first dates** still take a tenth to a quarter longer than at `5e6d719c` (8.5 and 7.5 s). That build left them as text, so it neither read them nor said how an older build had.

**An import on one core does about 37,000 rows of CSV a second, so the floor of 110,000 is missed.** That floor allows 9 µs a record, and the first profile had 27:

| Reading the CSV, and its checks | Parsing JSON, and sorting ids | Blocks, and the station's check of them | The ledger | Building four trees | The rest |
|---|---|---|---|---|---|
| 22% | 9% | 18% | 3% | 39% | 9% |

The trees alone take more than the floor allows. Handing fields from the reader to the database with no JSON between would save perhaps a tenth, and not over a socket.
On a boat, coding columns and proving that they read back is half of an import. That buys half the bytes on its link. A boat on a fast link would gain
by a station's quick blocks, but it can't know its next link when it commits.

### Every interface
[The earlier figures](earlier-figures.md#a-data-managers-day) have the command line and HTTP. These are seconds for the same million records, with four cores
at a load of 150 to 275. The page was a boat's, in Chromium, and its update was still pending when it was compared and undone.
The Go program opened an atlas's only station, so its steps include some settling. It set no limit on memory.

| | Import | Update | `diff --stat` | Revert | Delete | To a file | Archive | Taxa | Peak MiB |
|---|---|---|---|---|---|---|---|---|---|
| Go | 32 | 24 | 15 | 23 | 37 | | | | 593 |
| The page | 12 for the preview, 15, and 17 for the map | 8 for the preview, and 13 | 30 | 84 | | 1.5 | 32 | 23 | 578 |
| The page, with North Sea benthos and 1,000 taxa | 1.5 and 1.4 | 0.3 and 0.9 | 1.1 | 0.9 | | 0.2 | 1.2 | 0.2 | 500 |

A revert is the dearest step, at 22 to 28 µs a record. It reads three roots in turn, and takes two states of each record apart.

## A third pass
The builds are `63ded7ef` and `176c898c`. Over a dozen inputs were profiled first, most of which nothing had been tuned to: published tables repeated to 100,000 rows,
UTF-16, decimal commas, degrees and minutes, no ids, 230 empty columns, 200 full ones, GeoJSON, Parquet and archives. None had a cliff. Reading was the largest share in GeoJSON (42%), in a join with
events (42%) and with degrees and minutes (52%). In plain CSV no function has more than 6%, so only the reader was changed.

| Change | Its share of the CSV reader before |
|---|---|
| Cells' JSON strings share 16 KiB of memory, and are tested for escapes eight bytes at a time | 15% |
| The summary parses a date or a position once, and remembers the names that have no rule | 19% |
| A line without quotes is cut directly | 7% |
| A date that was observed is not parsed again to be read; a missing year makes no error | 6% |

These four were not timed apart. Figures are CPU seconds on one core, with the two builds running at the same moment. The reader alone had one run, of two passes, at a load of 140 to 190.
The whole import, into an only station, had three at a load of 25 to 30.

| Input | Records | The reader, before | After | The import, before | After |
|---|---|---|---|---|---|
| Generated CSV | 300,000 | 3.9 | 2.8 | 6.9, 7.5, 6.9 | 6.5, 6.5, 6.6 |
| NOAA's eDNA | 100,000 | 2.1 | 1.5 | 3.3, 3.5, 3.8 | 3.0, 3.1, 3.4 |
| Hakai's seagrass, with events | 100,000 | 4.9 | 4.0 | 5.3, 5.5, 4.9 | 3.8, 4.1, 4.7 |
| 230 empty columns | 100,000 | 2.4 | 1.5 | 2.6, 2.4, 2.2 | 2.0, 2.0, 2.1 |
| Decimal commas, day-first dates | 100,000 | 1.2 | 0.9 | 1.8, 1.5, 1.4 | 1.6, 1.5, 2.3 |
| Degrees and minutes | 100,000 | 2.9 | 2.4 | 2.3, 3.4, 2.4 | 2.4, 2.3, 3.2 |
| GeoJSON | 300,000 | | | 10.3, 10.9, 9.2 | 11.0, 8.7, 8.7 |
| The Argos archive | 53,176 | | | 1.0, 1.0, 1.2 | 1.3, 0.9, 0.9 |

The reader is a fifth to two fifths quicker, but a whole import gains only 5 to 20%, and in the last four rows nothing shows through the noise.
**One core imports 46,000 rows of CSV a second, where the same hour gave 43,000 before, so the floor of 110,000 is still missed.** A reader that cost nothing would give about 58,000, by arithmetic.
The rest is compressing, hashing and sorting four copies of each record, which only another layout would change.

- **JSON lists.** `encoding/json` scans each item twice, which was half of reading GeoJSON. Sound items are cut by gjson, and the Decoder takes over at the first that is odd or
  over 20 kB, so that refusals keep their words. With four cores, where the reader sets the pace, the import went from 6.7, 6.2 and 8.0 s to 4.6, 5.0 and 5.9. CSV went from 4.0, 3.9 and 3.4 to 3.7, 3.4 and 3.5.
- **CSV export.** A JSON string without a backslash needs quotes only for a comma or a leading space. For 300,000 records, 2.0, 1.7 and 1.8 CPU seconds became 1.5, 1.7 and 1.6, where NDJSON takes 1.0.
  Most of **that gap remains**: the columns must be known first, so each record is parsed twice.
- **A boat's first map** of a million pending records spent over half its time in decoding and sorting the import's runs, one after another. Four at a time, on four cores, it takes 4.9 and 5.2 s in place of
  7.2 and 7.1, at a load of about 100. The 17 s above were on the page, at about twice that load. Later maps still take 3.1 to 3.6 s, as each goes through all pending edits on one core.
- **A revert** of a million patches took 15.4, 16.6 and 15.6 s on four cores, and takes 12.9, 11.5 and 10.3, at a load that fell from 55 to 24. It reads its three roots side by side while all is aboard,
  compares less, and shares the map's gain. Its CPU seconds went from 27.7, 29.8 and 28.2 to 26.1, 23.7 and 21.8. Reads that fetch still take turns, or a boat would download each leaf twice.
- **A genus** was not changed. Its 5.6 s were mostly the machine's load: [on a quieter one](earlier-figures.md#filters-without-an-index) it takes half that, for the same CPU.

**A wrong guess.** A flat profile looked like a case for profile-guided compilation. Over nine pairs of imports it changed the time by -14 to +15%, and by -2% in all, so it was dropped.

**That nothing else changed.** Both builds read 11,311 files, each with two sets of options: 58 published, generated and once misread ones, 1,353 of a set of respellings as spreadsheets and people make them,
and 9,900 with random damage. In all 22,622 readings, of which 10,109 were refusals, the bytes and options handed to the database, the summary and the error were the same. Commits' hashes can't be compared, as they cover the time.
The four published data sets gave the same bytes in all five exports, and the two builds' reverts of those million patches had the same 989,760 edits.

## A fourth pass

*This describes [a trial](trials/faster-calls.md) whose code is not in the product.*

Nothing was gained. At a load of about 100, 300,000 rows of CSV took 28 µs each on one core:

| Building four trees | Reading, and its checks | Blocks, and the station's check of them | Parsing JSON, and sorting ids | The ledger and the plan | The rest |
|---|---|---|---|---|---|
| 37% | 26% | 16% | 10% | 5% | 6% |

Sorting on disk is spread over those, and is about a tenth. The trees alone still take more than the 9 µs that the floor allows.

A parser for short decimals, a field's code guessed from the line before, and reused batches for the checks were [tried together](trials/short-decimals.patch).
The reader alone took 1.60, 1.60, 2.32, 1.66 and 1.67 CPU seconds, against 1.78, 1.94, 1.61, 1.67 and 1.73. A whole import took 8.9, 8.2, 8.4 and 8.3,
against 7.9, 8.1, 8.0 and 8.7. So they were dropped. At a load of 35, `d98252e2` took 7.6, 7.3 and 7.6, and `4f9c4b2c` beside it 7.8, 7.2 and 6.5.
