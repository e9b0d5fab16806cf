# Reading local spellings without changing ids

## The problem
Nine small files, tried as a new user would, gave wrong answers or useless refusals. `1.200` m in a file with decimal commas was 1.2 m. A GPS's `0030.2000N` was 30.2°N.
`2021/03/14` was found by no search. An archive's `dateFormat` was ignored. A line `sep=;` was refused with advice that could not help.

Two earlier fixes of this kind had gone wrong in the same way. Ids are made of cells, and the import log knows a row by its digest. So a better reading doubled records, or undid
corrections when the same file came again ([a-no-break-space-is-kept.md](bugs/a-no-break-space-is-kept.md)).

## Two readings
Every table is first read **literally**, exactly as commit `5e6d719c` read it (`dwc/literal.go`). A wrapper then **respells** the rows (`dwc/respell*.go`, over the package `spelling`).
Ids are made of the literal row. Where the two differ, the line to the database has the literal fields too, and a row that an older build imported so counts as unchanged.

| Option | Why not |
|---|---|
| Keep an old value beside each changed one, in each table's code | That is what `misread` and `inherited` were. Each new reading needed another field on the row, and none reached a joined event or measurement |
| Respell after the join | The literal value has lost what is needed: `0030.2000N` is 30.2 by then. And a column's habit belongs to its own table |
| Carry both values through the join | Events and lists are stored as JSON, so every step would need a second form |
| **Join twice, where that can differ** | Chosen. The second join is the same code over the unwrapped tables, so it is exact by construction. It is loaded only if a key or a row of a side table is respelt |

The price is that two spellings of one date make two ids, and that an old import's misread values stay until `--replace`. Fixing those in place would have the same file change records.

**How we know.** `TestLiteralReading` compares the literal rows with what that build stored. And 300 random tables of mixed spellings, in two encodings, with events, measurements and
`--id-columns`, were imported by both builds. 43 were refused, for mixing a GPS's positions with others. The other 257 got the same ids, and changed no record of the older build's folder.
One difference is meant, and was left out of that comparison: an event whose id ended in a no-break space now finds its occurrences, so `--event-records` makes no record of it.
The four published data sets in `testdata` give the very same records.

## What settles a doubtful cell
An option, then the column, then for numbers the rest of the table. Otherwise the import is refused.

- **Reading ahead.** To survey each table first would cost every file a second reading. To hold rows back until a column is settled needs them serialised. So a survey starts at the first
  doubtful cell, and stops as soon as the column has shown its habit. A cell that breaks the habit later refuses the file, which is safe, as an import is all or nothing. A pipe is copied to a temporary file as it is read.
- **`12.345` among commas and points** is too common to read ahead for. It stands, and only a later decimal comma in its column refuses it.
- **Two-digit years** have no default century. A window would depend on the day of the import, and put a museum's 1921 in 2021.
- **A few cells like `5530.2` or `44269`** are slips, which `flaws` lists. Only where they are most of the table is it refused.
- **Exports** hold whatever records held, and must import again. So their doubtful cells stay.
- **A library for dates** was not used. We need all of a cell's readings, to let the column choose, where a parser returns one.

Wrong guesses: that a GPS's latitude makes the row's longitude a GPS's too (`5530.2N` beside `3.25` is refused), and that upper case does a number no harm (`1e1` came back as `1E1`).

## Lines that are no data
A line is skipped only on positive signs, and is always counted. We did not drop every row without a name or a place: a record may have nothing but an id. The headings are searched for only if the first line
has fewer than three standard terms, and on a tie the first line wins.

## Datums
| Option | Why not |
|---|---|
| Shift at import, as GBIF does | Valid values must come back as they went in, and JSON is never rewritten |
| Shift in the index | Its keys are frozen, and every peer would need the same table for ever |
| No geometry for other datums | It loses the older surveys of the North Sea for an error of 100 m, and a null geometry would no longer mean that a record has no place |
| **Shift exported geometries, and count such records in every search by area and every export** | Chosen |

A search by area compares the stored coordinates, and says how many of its matches are on another datum. It can't say which ones it missed, just outside its edge.
The fourteen shifts are three-parameter ones from the EPSG data set, as PROJ's database has it. Four were compared with `gdaltransform` at one point each, and agree within 0.0001°. PROJ itself needs cgo.

## Records' own licences
They are counted while a query runs, beside the data sets' credits, so they are there even if `--fields` leaves them out. To put them in the commit at import would have missed puts, patches and older imports.

## Speed
A million rows of ten columns, old and new builds in turn, three times each, on a machine with a load of 20 to 50 on 32 cores. Seconds of CPU are steadier there than those of the clock.

| Table | Dry run without a folder, old | New | Whole import, old | New |
|---|---|---|---|---|
| Commas, ISO dates | 7.6, 8.5, 9.9 | 4.4, 4.8, 4.8 | 20.7, 20.9, 22.2 | 17.9, 18.8, 19.3 |
| Tabs, every depth like `12.345` | 7.4, 7.7, 8.1 | 5.7, 5.7, 5.8 | | |
| Semicolons, decimal commas, day first | 7.3, 8.3, 9.2 | 6.1, 6.5, 6.7 | 20.7, 20.7, 20.9 | 22.9, 23.6, 23.9 |

By the clock the last import took 11.7 to 17.6 s, against 13.2 to 16.6. It does more than before, as its dates are indexed and sent in both readings. The whole imports also include the new importer.

Respelling at first made the plain table's dry run 25% slower, and the last one more than twice as slow. Short cuts for plain numbers, in respelling and in the check for flaws, and a memory of dates that were read, brought
the plain table level. The rest of the gain is from knowing the first million ids by their hashes, which keeps them out of the scratch store: that was a third of the time.

## Other spellings that were tried
Nine samples (CSV, TSV, xlsx, GeoJSON, JSON, NDJSON), each in 50 to 80 variants. They found one trap: for headings such as `Occurrence Id`, the suggested `--map` left the id out. Still not read: negatives as accountants
write them, which stay text and are counted, and row numbers that are not plain digits in the first column. A workbook whose first sheet is notes is refused, and names its other sheets.

## What was deleted
`oldest.go` looked for rows under the ids of the oldest builds by dry runs. The line now names that id, and the database checks it.

| Test | Replaced by |
|---|---|
| `TestRowsThatTheOldestBuildsImportedUnderAWrongDateAreNotDoubled`, `TestABoatAtSeaDoesNotDoubleRows…`, `TestRowsWithIDsOfTheirOwnDatesAreAddedToAndCorrectedAtSea`, the three `TestSuchRowsAreNotDoubled…`, `TestSuchRowsAreFoundBehindManyNewOnes`, and three `TestKnownBug…` about them | `TestOldestID`, and the story `oldest_id` in `internal/db/importer` |
| `TestSuchRowsAreRefusedAtSeaWithoutAnotherWait`, `TestLaterBatchesOfSuchRowsDoNotWaitForPeersAgain` | Nothing: they tested the dry runs' waits |
| `TestKnownBugANoBreakSpaceOfWindows1252IsKept` | `TestRespellNames` |
| Cases that expected `1,000` to stay text, `2020/03/04` and `31.12.2020` to be no dates, and lines that end in a bar to be refused | The same cases with values that are still no numbers or dates; the archive is read |
| The same file gives the same root, in `TestImportingAgainChangesOnlyWhatDiffers` and `formats.txtar` | It leaves all rows unchanged. Every import makes a commit |
