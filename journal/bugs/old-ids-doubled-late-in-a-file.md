# The oldest builds' rows were doubled if they came late in a file

**How it showed.** A log whose [old rows](old-ids-doubled-after-one-new-row.md) came after 8 MB of new ones with dates of their own was imported, and doubled them. Found by the author of that fix.

**Cause.** The check kept only the first 8 MB of such rows.

**Fix.** It takes them 8 MB at a time. A later batch refuses the file if one of its rows has a record under its old id, and none under its new one.

**Test.** `TestSuchRowsAreNotDoubledAfterManyNewOnes` in `internal/dwc`.

**Cost.** A dry run for each 8 MB of such rows. Other files pay nothing.

## Still open
At sea the file still goes by its first 8 MB of such rows. If those pass, later ones whose old ids are out of reach are doubled (`TestKnownBugSuchRowsAreDoubledAtSeaIfTheyComeLateInAFile`).
They look like rows that were added to a log, [as in a small file](old-ids-doubled-after-one-new-row.md#still-open).
