# The other tables of a workbook or a zip

Sheets and zipped files had a judge each, and both passed over whatever they didn't recognise. So `Art | Datum | Breite`
was left out with exit 0, while a glossary that starts with `occurrenceID` stopped a zip.

| Option | Outcome |
|---|---|
| Refuse whenever another table has rows | Loses nothing, but most real workbooks have a sheet of notes |
| Add headings in more languages | The next language is left out again |
| Import all tables | Their made ids collide, and unknown headings need a `--map` each |
| Recognise what is harmless, and refuse the rest (chosen) | An unknown word costs `--sheet`, and never a record |

One judge, `preview.role`, now serves both. Its lists of words (`Vessel`, `Meaning`, `AphiaID`) only ever let a table pass.
`Vessel | Skua` over `Year | 2021` has the very form of `Art | Anzahl` over `Dorsch | 2021`, so form alone can't do that.
A crew list, a table of gear or a list of stations with unknown headings is refused, though it has no records.

**Events and measurements** on later sheets were listed as not read, so records had no date or place. They are now joined,
as they were in a zip. An event's `datasetName` would then have changed made ids, so the literal reading of such a table is
empty (`addedTable`).

**Formats that are not read.** The rows of an `.ods` are plain XML, and are judged. Those of an `.xls` or `.xlsb` would need a
reader of their own, so such a file passes only if it is named as notes.

**The first rule was too trusting.** Of eleven workbooks made to break it, eight passed for notes or events: rows that start with
`Area A`, names whose authors made them sentences, a diary of species, and catches under `eventID` and `eventDate`. Labels now
count only on lines of two cells, and Latin names or a heading such as `Species` outweigh all signs of notes. Common names
beside nothing but a column `Comments` still pass for a glossary.

## Tests that were replaced
| Test | Was | Is |
|---|---|---|
| `TestContainers/an_old_workbook` | `gear.xls` passes | It is refused, and `notes.xls` passes |
| `TestContainers`, `p.ods` | A text outside any row | A heading and a row, refused as before |
| `TestContainersOfSeveralTables` | Events in another folder are listed | Notes are listed, and `TestOtherTables_areJoinedAndChangeNoID` has the events |
