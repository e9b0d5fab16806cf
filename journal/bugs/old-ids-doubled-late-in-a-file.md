# The oldest builds' rows were doubled if they came late in a file

**How it showed.** A log whose [old rows](old-ids-doubled-after-one-new-row.md) came after 8 MB of new ones with dates of their own was imported, and doubled them. Found by the author of that fix.

**Cause.** The check kept only the first 8 MB of such rows.

**Fix.** It takes them 8 MB at a time. A later batch refuses the file if one of its rows has a record under its old id, and none under its new one.

**Test.** `TestSuchRowsAreNotDoubledAfterManyNewOnes` in `internal/dwc`.

**Cost.** A dry run for each 8 MB of such rows. Other files pay nothing.

## Still open
At sea the file still goes by its first 8 MB of such rows. If those pass, later ones whose old ids are out of reach are doubled (`TestKnownBugSuchRowsAreDoubledAtSeaIfTheyComeLateInAFile`).
They look like rows that were added to a log, [as in a small file](old-ids-doubled-after-one-new-row.md#still-open).

## Closed
The dry runs are gone. Each such row names the id that the oldest builds gave it, and the database refuses the file if the member's own old imports have that id, at sea too
([local-spellings.md](../local-spellings.md#what-was-deleted)). Rows that another member imported with those builds are not found.

## Since the ledger
Each line names the id that the oldest builds made for it, and an entry of the old log under that id refuses the file, at sea too. That covers only the member's own imports. See [the ledger](../import-ledger.md), and `TestOldLog/oldest_id`.
Another member's rows are [found by their records](anothers-old-rows-are-doubled.md), if those are in reach.
