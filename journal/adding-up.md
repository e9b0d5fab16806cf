# Sums by the custodians, and cheaper counts

## The problem
`summary` only counted rows, so any sum needed a download. On 2 million records a count by species and year, of 503,170 groups, took eight times
DuckDB's CPU, and a count by a field with no index took 1.3 s for each new bound.

## What a sum means
| Question | Choice | Why |
|---|---|---|
| Arithmetic | Decimals, by `cockroachdb/apd`, with digits up to 400 places from the point | Two stations must sign the same bytes, whatever the order of their segments. Floats don't, and `1e999999` must not cost a megabyte |
| An event's measurement | Custodians list (group, data set, event, copy), and only the asker adds those | An event's records lie in many segments. Letting "the first record" carry it fails under any filter or key |
| Copies that differ | Each value once, with a warning | That is what an exported archive has. Leaving the event out would hide more |
| Mixed units | `null` for that group, with a warning, and `measurementUnit:TYPE` as a key | To refuse the whole answer would lose the groups that are sound. A figure keeps only its least and greatest unit, which merge in any order |
| Values that are no numbers | Left out, and counted in the line | `"<5"` is common |

`--missing` is the first condition that holds for want of a field. So a record whose entry was cut short is now looked up even if it seems to match.
It ignores `_lists=false`, which would widen it, and so mislead the test of whether one filter lies within another.

**Checked against DuckDB 1.5.1,** reading the publishers' own files as `DECIMAL(38,18)`: the number, sum, least and greatest of every group were equal. That was for
the North Sea survey's abundance and biomass by species, and its 21 numeric measurements of events; the eDNA reads, the Argos latitudes and the seagrass
depths; and `organismQuantity` of the 2 million records, in 16,384 groups.

## What counts cost
The figures are CPU seconds of one command, in the folder of an only station that is not serving, on `fleet gen records --seed 1`. The machine was shared, and
runs of one build differ by a fifth. [The earlier figures](earlier-figures.md#counts-and-sums) have the last alternate runs.

**By species and year the target was 1.5 s, and it is missed: 1.8.** Reading and checking the leaves takes 0.55 of that. The segments have 982,000 groups between them,
so nearly every other record makes a new one.

| Step | Seconds | Load | Note |
|---|---|---|---|
| A map of strings, sorted by parsing JSON in each comparison | 6.5 to 7.0 | 30 to 50 | |
| A dictionary for each key, in Go's maps; rows sorted by counting | 3.6 | 150 | Only 16,000 values are compared. Most of the rest was misses of the cache, and maps growing |
| One open table without pointers, reused between segments; no sort for a segment; a prefetch in merges | 2.3 to 2.5 | 30 | The parts were tried at a load of 200 to 300, where they could not be told apart |
| 32 lookups at a time, for records too | 1.8 to 1.9 | 50 | Each had waited for memory three times in a row |
| Copying a string with no escapes as it is | The same | 40 | Dropped |
| Writing a new table before reading it, which saves a page fault | 3.31 to 3.25 | Rising to 260 | Medians of seven alternate runs, while the whole machine was slow |

**By a field with no index the target was 0.3 s. It is 0.06 for every count but the first, which takes 0.8.** A segment's histogram of that field answers any
bound. In memory alone that helps no command in a folder that nobody serves, so a station writes its summaries to a file when it closes.

The first count could skip the other columns of each leaf. By the profile that would take about 0.3 s. It was not built, as a leaf's hash or fingerprint covers all its
columns, and a custodian's copies must be checked. Histograms serve only conditions on the standard's fields, depths, data sets and events, with up to some 4,000 values in a
segment. Any other field may be in a list.

**Sums.** Two by year take 1.7 s. A mean by species and year takes 4.4, as each figure has 150 bytes, and is coded and merged twice. Pages of figures, and comparing by doubles first,
together took 0.7 from each. On 500,000 records with three measurements each, a plain field's sum takes 0.5 s and a measurement's 1.7: the list is JSON. Skipping the items that lack
the type's text gained nothing that could be measured, and was dropped.

## Reading the API from DuckDB
Its `httpfs` sends a `HEAD`, and then asks for ranges. Each of those made the whole answer again, and ignored the range: 32 s, where one download took 5.
The answer of a `HEAD` is now held, and ranges are cut from it. A range that follows no `HEAD` still gets a whole answer, or a resumed download could join
two roots' bytes.

**DuckDB's `httpfs` was not timed against this.** The build at hand refuses its own `httpfs`, which is unsigned. The requests were read from that extension's source, and
`TestRangesAfterAHeadAreOfOneAnswer` makes them, and sees one query.

**One `HEAD` was a wrong guess.** DuckDB 1.5.1 for Python can also read through `fsspec`, with no extension, once that has been given the `modified` method that its HTTP side lacks. For one `CREATE TABLE … AS FROM read_parquet(…)`
it sent a `GET`, 17 `HEAD`s and three ranges, and each `HEAD` made the answer again. Now a `HEAD` asks for the query's first record. If the root is the held answer's, so is the answer.
One that is of what is aboard, may be a part, or has something unjudged is made anew, as its root doesn't decide it.

302,000 generated records, 22.6 MB of GeoParquet, on two shared cores with the machine's load at 50 to 80. The last two builds ran alternately, and all their tables had every record.

| Build | One download, s | DuckDB through `fsspec`, s |
|---|---|---|
| `d3ab02e9` | 2.4, 2.2, 3.9 | Fails, for want of ranges |
| Ranges of a held answer | 2.8, 2.0, 2.2 | 25.0, 32.0, 51.5 |
| `HEAD`s share it too | 1.9, 2.3, 3.3 | 4.0, 2.8, 5.2 |

To share it for some seconds without asking would be simpler, but a program that commits and then reads would miss its own write.

## A second look
Three alternate runs on four cores, at a load of 60, as CPU seconds. The answers had the same checksums.

| | Before | After |
|---|---|---|
| Two sums by year | 2.34, 2.22, 1.82 | 1.84, 1.79, 1.59 |
| A mean by species and year | 4.41, 5.06, 4.11 | 4.25, 3.89, 4.14 |
| A count by species and year | 1.88, 1.96, 1.73 | 1.92, 1.78, 1.96 |
| The first count by a field with no index | 0.88, 0.96, 0.79 | 0.89, 0.92, 0.78 |

A field is now found without cutting each one before it, and sums that fit a word are added in one. Those had 17% and 6% of the first row's profile, and were
not timed apart. **Both targets for counts are still missed.** Reading and unpacking the leaves takes 0.5 s of each, which is more than the whole of the second
target. A quarter of the first is the dictionaries, and most of that is waiting for memory, 32 lookups at a time.
At `c4d6f2a8`, the first row took 1.4 to 1.7 s and the third 1.6 to 1.9 at a load of 70. At a load of 450 they took 2.2 to 3.0, and 3.2 to 3.5.
