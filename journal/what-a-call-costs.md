# What a call costs, beforehand and at most

The figures are kB on loopback, with 55,000 records whose ids are scattered, which is the worst case for a kept data set.

## Refreshing what is kept
A crew once saw 448 kB come down for three new records. The guess was that recipes had failed. But for an area three records took 4 kB, and 448 KiB
is exactly the most **padding** that a station sends to open the downlink for a later query. A boat now asks for none if it keeps anything, is not
serving, so that its connection ends with the command, or has been given `--dry-run` or `--max-bytes`. That the crew's case was this is inferred from the number.

The search found a worse case. A query that is kept only as the leaves of its matches had no recipes, as a recipe assumed that the boat holds all that is
selected of the old root. An order now lists the boat's **gaps**, and selects just the leaves that it lacks.

| Kept | Others add 3 | Others add 3,000 | The boat adds 10,000, and others 3 | The boat updates a few hundred |
|---|---|---|---|---|
| An area, as before | 4 | 74 | 33 | 9 |
| A taxon | 19 → 19 | 425 → 47 | 516 → 29 | 148 → 26 |
| A data set | 48 → 38 | 2,988 → 256 | 3,992 → 131 | 2,900 → 105 |

What is left is the list of the matches' leaves and the inner nodes, which come for every changed segment. Two areas that overlap still pay twice for the overlap.

## The dry run
| Option for the downlink | |
|---|---|
| `Weigh`, as `keep --dry-run` does | Stored bytes are about twice those on the link, and are of whole leaves, where a refresh sends rows |
| Count the changed entries, at so many bytes each | A record may have 50 bytes or a megabyte |
| The shore writes and packs the recipes, and sends their size | Chosen. A query's data is weighed as recipes with nothing to build on. Above 32 segments, a sample stands for all |

| Case | Foretold | Carried |
|---|---|---|
| Up, 10,000 rows | 517 | 500 |
| Others' 3,000 rows: an area; a data set; all | 75; 183; 170 | 73; 177; 166 |
| A query of 1.5 MB | 1,493 | 1,473 |
| The boat's own 10,000 rows: an area; all; a data set | 29; 76; 75 | 33; 39; 130 |
| Its update of a few hundred, with a data set kept | 7 | 105 |

The last two rows miss the fifth that was aimed for. They are the effect of the boat's own commits on a root that doesn't exist yet, which is reckoned at six
bytes a row. The dry run itself takes 1 to 4 kB. For kept matches it also fetches their list and inner nodes, 20 to 90 kB, which the sync then needn't.

## The limit
Polling a count is too late: the system takes megabytes in one write, and a cancelled sync would either send them all or deliver none. So the sockets pass
on only what is left, and have a small window. On loopback, syncs with a limit of 60 kB carried 58 to 65 mostly, and up to 106.

Three things kept small limits from ever finishing:

| What | Now |
|---|---|
| A segment's recipe starts afresh | After one has been cut off, each leaf has its own. That took about twice the bytes |
| The first remedy, a plain walk: its request lists every missing leaf, and was itself over the limit | Dropped |
| The list of records to count conflicts in, 34 kB for 3,000 | A span |

A limited call also hears what the station holds before it sends. The list of a kept query's matches must still fit in one limit.

## Changed tests
`TestPaddingIsBoundedByTheUploadAndByALimit` now has its boats serve, as others get no padding. Its bounds are the same, and it also checks that a boat with a kept query gets none.

`TestABoatCannotActAsAStation` lists `recipes.weigh` as open to boats. It tells less than `recipes` does, and a member may have two at once, of 32 segments each.
