# A later day's row replaces the record whose id it comes to

**Found by** the testing of the clients and connectors.

**How it showed.** Each day's table had dates and no ids, and numbered its hauls from 1. The next day's cod of haul 1 replaced
the last one's, with exit 0. So did the newest row of a rolling log of one site replace its oldest.

**Cause.** A made id has the haul in place of the date, and a changed like row takes any free number. One changed row then passed
for a mended cell. [The earlier fix](a-log-of-the-last-hauls-or-hours-loses-its-oldest.md) doubted only `eventTime`.

**Fix.** A mended row stays in its place, and within its file's days. So under made ids, a file is refused if a changed like row doesn't follow the
one whose number is before its own, whatever the column. So it is if a row gets the latest date or another time of day, or any other date while rows
are gone, and if it shares only changed rows with a file that had others, or another name. To add a time to a date is no other date. `internal/db/importer/occasions.go` has these.

**Cost.** To mend a like row and sort the file at once takes `--corrects`, as does a date that is mended to the file's last day. A time of day
under an unusual heading still passes for a mended cell, if its species is in the file only once.

**Test.** `TestImport_TellsALaterOccasionUnderAMadeIDFromAMendedRow`.
