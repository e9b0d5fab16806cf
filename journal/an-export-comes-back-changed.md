# An export came back changed, or without its credits

Random records with odd names and values were exported in every format, imported into a new atlas, and compared. NDJSON and GeoJSON were always exact.

| How it showed | Cause | Fix | Test |
|---|---|---|---|
| One record had `OccurrenceStatus`. After a round trip as CSV, Parquet or an archive, all others had their status in `occurrenceStatus_2`, so absences were sightings | Columns were in the order of their bytes, and on import the first spelling of a term gets its name | A misspelt name is exported after the standard one | `TestOneMisspeltFieldDoesNotTakeTheNameOfTheOthersInAnExport` |
| A CSV export was refused if the names of its fields had more semicolons or bars than it had columns | The delimiter is guessed by counting | Headings that start with `occurrenceID,` or end in `,_root` have commas | `TestExportsOfOddFieldsImportAgain` |
| An empty list was gone after a round trip as Parquet | It was taken for a repeated column without values | In a column of JSON it stays | the same |
| NDJSON that was exported through a symbolic link had no file of credits, although the command listed them. In any format, the old file was overwritten in place | A link was treated like a device | It is followed, and its target replaced once whole. The credits are written only after the records | `links.txtar` in `cmd/tidewater` |

The Go tests are in `internal/dwc`.

**Cost.** Misspelt columns have another place in an export. An export through a link needs leave to write in its target's folder.
