# Files and filters, tried afresh

Someone who had not written [the reading of local spellings](../local-spellings.md) tried about 250 new small inputs, most of them beside the build of commit `5e6d719c`.

## What was wrong
| Input | Gave | Rule that mends it | Test |
|---|---|---|---|
| `Lat S`, `Longitude (W)` or `Depth (ft)`, mapped; or `°W` and `ft` in a row of units | The wrong hemisphere, or feet as metres | A column has a scale, which applies after respelling | `TestRespellByHeading` |
| A zip with a second table of occurrences, in another format or folder | Exit 0 without its records | Every table's headings are looked at, and a second one is refused | `TestContainers` |
| A zip with `notes.txt` beside the table | A refusal | A `.txt` of sentences is no table | the same |
| `#A 1,Cod`, and short rows such as `Source,Cod` | Dropped as a comment or a footer | A line with an id or a name beside its first cell is a record, unless it reads as prose | `TestLinesThatAreNoData` |
| `Somme,seal,…` | Dropped as a total | Totals have only numbers beside them | `TestHeadings` |
| `--map species=scientificName`, and a record `Abra alba,species,day` | That record was the headings, and all above it were dropped | Headings give way only to a wider line | the same |
| Quantities `1,2` and `5,10`, with no other decimals in the table | 1.2 and 5.10 | Two numbers in rising order show no decimal comma | `TestRespellNumbers` |
| A count `1.000` among semicolons, beside a latitude `56.5` | 1 | It is refused | the same |
| A latitude `55-56` | 55°56' | It stays text, and is a flaw | `TestRespellPositions` |
| One column `hemisphere` after both coordinates; the letter `O` | The letter was ignored | It is read, and `O` is refused | the same |
| An export with a column `NS`, or a no-break space in a name | A corrected position changed its sign, and the name its space | An export's texts and positions are as the records had them | the same, `TestRespellNames` |
| GDAL's interleaved and WKT points, and a `MultiPoint` of one | No position | `onlyPoint` reads all of them | `TestOnlyPoint` |
| GeoJSON with a feature on each line | Advice that led to records named `type` and `properties` | It is refused | the same |
| GeoParquet with no system, as `ogr2ogr` writes from a CSV | Advice that fails (`-t_srs`) | It names `-a_srs` | |
| `D_WGS_1984`, and long names such as `North American Datum of 1927` | A false flaw, or no shift | Names are compared without `D_` and `of` | `TestLongNames` |
| `datetime` with small letters, a leap second or the year 0000 | Status 400 | They are read | `TestStandardParameters` |

## Choices
- **Convert feet, or refuse?** A refusal would leave people to convert in a spreadsheet, and then to rename the heading. The unit is plain, so it is read. The literal reading keeps the old numbers, so ids stay.
- **A negative number under `Lon (W)`** is west if the whole column is negative. With both signs, a minus may mean either side, so the table is refused. `N` and `E` in a heading say nothing, as signed values are usual under them.
- **`S` is not always south.** The first rule took it so in `lat_s` beside `lat_e` (a haul's start and end), `Ship's latitude`, `South Bay lat` and `Lat (d m s)`, and took `Foot rope depth` for feet. Each is a case of the test.
- **A second table may be only a copy** of the first, or a list of species. That can't be known, so such a zip is refused although the older build took it. A short answer is worse than unpacking a zip.
  Three cases that expected such a zip to pass, or to be refused in other words, expect this refusal.
- The first rule for notes took any `.txt` with unknown headings for one. `TestBrokenArchives` showed that this leaves out a table that has no headings. So delimiters count too.

## What held
- Fifteen files were imported by the older build, corrected, and imported again by this one. They included the four published data sets, and files with units in headings and with lists of one point. No id and no record changed.
- Thirteen zips and gzips that unpack to as much as 2 GB, or have 60,000 tables, ended within 17 s and 470 MB, on a busy machine. A workbook, Parquet file or zip within a zip is copied whole to `$TMPDIR`, also if it is only looked at.
- Fourteen polygons across 180° and round the poles were answered rightly or refused. Two were kept, and answered at sea with a pending record.
- `datetime` matched years, months, intervals and zones by intersection. GDAL 3.6 and 3.13 read the layer. `--taxon` was right for eight spellings.
- Every format of export imported again. Tables turn a number under `eventDate` into text and trim their cells, as before.
- 131 variants of a CSV file and a workbook showed nothing new.

## What remains
The first of these, the later sheets and the `.xls` were [mended later](../tables-that-share-ids.md).

- Two files that name no data set, and share an id, are one table: the second replaces the first one's record.
- `--bbox=177,-20,183,-15` ends at 180°, as its edges are plain numbers. A polygon with those corners goes on.
- A workbook's later sheets, an `.xls` and a table with unknown headings in another folder are listed in the summary, and not read.
- A GeoJSON line or polygon is not kept. Its record is counted as having no place.
- A row of descriptions under the headings, such as `Unique id,Latin name,…`, is a record with flaws.

## Speed
Half a million rows with semicolons, decimal commas and day-first dates, imported by each build in turn, under a load of 80 on 32 cores. These are seconds of CPU.

| Dates | `5e6d719c` | This build |
|---|---|---|
| Day first | 8.1, 7.9, 6.8; then 8.1, 9.3, 10.0 | 10.3, 9.6, 9.0; then 9.4, 10.1, 13.2 |
| ISO 8601 | 8.3, 8.7, 10.2 | 8.1, 8.4, 9.5 |

So decimal commas cost nothing, and respelt dates about a fifth. A profile has no one cause: 6% is the digest of each row's literal reading, 3% copying and comparing that reading, and 3% looking the date up.
The older build also had no usable date to index. The digest is needed only for rows that an older build imported, but which those are is known only after sorting. So nothing was changed.

## A second look
Someone else then tried the mends: 78 small files and two large archives beside the build of `5e6d719c`, 7 pairs of tables, and 16 histories of imports, reverts and redos.

| Input | Gave | Rule that mends it | Test |
|---|---|---|---|
| 10 under `Depth of 5 mm net (m)`, `Depth at 3 nm (m)` or `FM depth (m)` | 0.01, 18520 and 18.288, as the first unit counted | A unit that is alone in brackets goes first. One between a number and a word is the size of a thing | `TestRespellByHeading` |
| `Lon (- for W)`, `Long_W84`, `Lon w/ offset` | East became west | The first explains its signs, and the other two have no hemisphere | the same |
| A workbook with a sheet of DNA sequences or media, by `eventID` and `occurrenceID` | A refusal | Such a sheet holds no records, unless it has a taxon, date or position | `TestLaterSheets` |

These were seen, and left:

- `Depth at 3 nm` is read as nautical miles, which may be meant. `Latitude(s)` was read as south. A small `(s)` straight after four letters or more is a plural, so `lat(s)`, `Latitude (s)` and `LATITUDE(S)` are still south.
- A sheet of totals by species, a list of species with a `year`, a hidden sheet of records, and measurements with names all need `--sheet`. Their headings are those of occurrences.
  A zip must be unpacked if it has any of those, a glossary of terms, a blank form, a table of sequences or media, or a zip with a `.txt`.
- A later sheet that goes on with no headings is not read. It is [refused since](../tables-that-share-ids.md#other-records-that-were-left-out).
- A correction needs `--corrects` if it rounds every position and drops the seconds of every time, as a spreadsheet may. So does one of names that adds a column, in a table with mere numbers and no positions.
- Ids of 32 bytes that merely count, such as a survey's long name and a number, pass for unique ([mended since](../tables-that-share-ids.md#long-ids-and-one-aspect)). And a `locality` is no position, so two tables of one species with ids such as `a1` and no coordinates differ only in their dates.
- Import a file, import it with `--replace`, revert the first import, and undo that revert. The rows are then in doubt. The same file overrides a later patch, and brings back a deleted record. Both are listed as conflicts.

No history lost a patch or a deletion without a conflict. A zip and a tar that unpack to 300 MB, over 800 times their size, were read.
A workbook that the older build had imported was not doubled when its first sheet was named.

### A record of repeated bytes stopped a station from settling
Of 200 new seeds of `test/oracle`, from 770000 on, one failed. In 770063 a `sync` ended with "it has stopped getting anywhere". The import in that history was not the cause: a dump showed the station in `chunk.findRuns`.
All windows of a repeated byte share one slot, which has the last of them. Each run from there gained about 16 bytes, and grew backwards over all earlier ones, so the time grew with the square of the stretch. The oracle pads values with 900 KiB of spaces.
The search has a budget of 64 passes over the target, and past it the chunk is stored whole. `TestDeltaGivesUpOnRunsThatGainLittle` has the case, and the seed passes. No chunk in the tests of `prolly`, `settle` and `importer` reaches the budget.

### A revert of a rescued copy missed the ledger
Of 48 more seeds, from 770200 on, 770206 failed. A boat imports, another rescues that commit, both sync, and the first reverts its import. Its records went, but its ledger still took their rows for imported, so the same file left them out.
The import had settled twice, and the boat reverted the rescuer's copy. The first guess was that the revert named the wrong commit, but it names the origin, as the ledger does. A print of the ledger showed that the revert was not there at all: it got a marked writer only if its member had signed the target.
It also gets one if the target is a copy whose origin's writer has the member's mark. Nothing stored changes shape, and a revert that an earlier build made in this way stays unknown to the ledger: give `--replace`. `TestARescuedImportThatWasUndoneCountsAgain` has the histories.

What such a revert restores stays pinned, so the next import shows its rows, and lists conflicts. A writer can have the mark by chance. That is harmless in the ledger, but to drop the pin on it would let another member's import remove an operator's revert in silence.
