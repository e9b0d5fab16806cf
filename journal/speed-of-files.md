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
