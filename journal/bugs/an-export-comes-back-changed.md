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

## Attempts to break it
The case of the empty list fails without its fix.

NDJSON that was exported through a link left the target's own file of credits as it was, so an import by that name gave the new records the old licence. Credits are now written, or removed, beside both names (`links.txtar`).

Following a link by hand also passed over Linux's refusal to follow another user's link in `/tmp`. The system is now asked first. That was found by reading. It takes two users and a setting of the kernel, so `TestAnExportFollowsNoLinkThatTheSystemWouldNot` has a closed folder refuse instead.

Ctrl-C left `FILE.PID.partial` behind. That, `SIGTERM` and `SIGHUP` now remove it, and then end the command as before (`TestAnExportThatIsStoppedLeavesNoPartialFile`).
`SIGKILL` can't be caught, and Windows doesn't remove a file that is open. What is left then never has the export's name.

A signal could still leave a partial file, if the export began one between the tidying and its end: 13 of 87 exports that were stopped at random did. None can be begun then any more, and 0 of 76 did. The race takes microseconds, so
`TestAnExportThatIsBeingStoppedBeginsNoOtherFile` catches the last signal itself, and then begins a file. It fails if either side leaves out the lock.
