# Importing published files: joins, ids and what is left out

## The problem
In the North Sea Benthos Survey neither an occurrence nor its own event has a place or a date; both come from an
ancestor, and the measurements are in a third table. Other archives are too large for memory. And the same command
takes NDJSON files of tens of millions of records, which need none of this and must not pay for it.

Rates below are for one core of a shared machine, and varied by up to half between runs:
`go test ./internal/dwc -run '^$' -bench . -cpu 1`.

## Joining
Occurrences stream in file order, and look up events and measurements in a map that moves to a temporary Pebble store
past 64 MiB. A merge join over `internal/sheet` was not built: it needs a sort for every generation of events, and it
loses file order, which is what makes a commit's edits compress.

| Archive | Records a second |
|---|---|
| Occurrence core (Argos) | 172,000 |
| Event core (Benthos), in memory | 63,000 |
| The same, forced to disk | 17,000 |

A made-up CSV file of 3 million occurrences with random ids, joined to 500,000 events, took 63 s of CPU to convert. It
peaked at 208 MB with `GOGC=50`; the whole import, peer included, peaked at 575 MB under the usual 550 MiB soft limit.
In a profile of a long dry run, half the time went on remembering ids on disk, in order to notice repeats. That stays:
without it a repeated id would drop a row silently. It is where to start if large CSV files must go faster.

## NDJSON
| Way | Cost a record, in a file of a million or two |
|---|---|
| Read every record, as `--dry-run` does | 9-12 µs |
| Pass through, and summarise the first 100,000 | 129 ns: 0.27 s a file |
| Pass through, and summarise the first 10,000 (chosen) | 70 ns: 0.07 s a file, the benchmark's own copying included |

100,000 was the first guess. But its cost is fixed, and would fall on every import of a port call's size.

## Ids for rows without one
A row number changes every id below an inserted row. A hash of the whole row turns every correction into a duplicate.
So the id is the publisher's own key where there is one (Argos has a core id; its `catalogNumber` repeats), and
otherwise a hash of only the species and the occasion. A correction to those does make a duplicate; the summary says so.
For the same reason R's column of row numbers is dropped.

## Measurements that belong to no occurrence
5,267 of the Benthos survey's 22,123 measurements are of 508 sediment samples with no occurrence under them. Copying them
to the station's occurrences would say that they were measured on those grabs. Importing the samples as records by default
would put things that aren't occurrences into every count and map. So the summary reports them as left out, and
`--event-records` imports them; a test finds all 22,123 that way.

## Our own splitter
`encoding/csv` can't turn quoting off, which both sample archives ask for, and its lax mode lets one stray quote swallow
the rows after it. `split.go` is the one parser here written by hand.

## Checked once, by hand
All 74,597 sample records were exported and imported again. From CSV they came back byte for byte; from GeoParquet and an
archive, equal as JSON values (`8.00` becomes `8`; a measurement's fields change order). hyparquet, a second
implementation, read the Parquet file; Debian's GDAL has no Parquet driver to do that in the tests.

## Damaged Parquet files
Fuzzing found that a damaged footer can make parquet-go allocate whatever length it claims (22 GB in one case), which no
`recover` catches. So the footer and every page's header are first decoded with limits on their lists and sizes
(`parquet_check.go`). So are the lengths inside a page ([parquet-kills-the-peer.md](bugs/parquet-kills-the-peer.md)).
