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

## Reading the API from DuckDB
Its `httpfs` sends a `HEAD`, and then asks for ranges. Each of those made the whole answer again, and ignored the range: 32 s, where one download took 5.
The answer of a `HEAD` is now held, and ranges are cut from it. A range that follows no `HEAD` still gets a whole answer, or a resumed download could join
two roots' bytes.

**DuckDB itself was not timed against this.** The build at hand refuses its own `httpfs`, which is unsigned. The requests were read from that extension's source, and
`TestRangesAfterAHeadAreOfOneAnswer` makes them, and sees one query.
