# One row that was imported since let the oldest builds' rows be doubled

**How it showed.** `d609c87` had imported a log [with its event's date in the ids](joins-give-wrong-values.md). This build imported a day's haul, and then the whole log, which doubled the old rows on the station itself. Found by the tester of edits.

**Cause.** The check judged the file as a whole, and let it pass if any row was there under its new id.

**Fix.** The file is also refused if any one row has a record under its old id, and would be new under its new one.

**Test.** `TestSuchRowsAreNotDoubledBesideOneThatWasImportedSince` in `internal/dwc`.

**Cost.** Only if some old id has a record: up to two reads for each row whose id differs, and one more dry run.

## Still open
At sea such a file is still doubled (`TestKnownBugSuchRowsAreDoubledAtSeaBesideOneThatTheBoatHasImportedSince`). If the old ids are out of reach, it looks just like a log that has grown since the boat imported it.
Only refusing both would do, and then no log with such ids could be added to at sea, which `TestRowsWithIDsOfTheirOwnDatesAreAddedToAndCorrectedAtSea` demands.

## Closed
The dry runs are gone. Each such row names the id that the oldest builds gave it, and the database refuses the file if the member's own old imports have that id, at sea too
([local-spellings.md](../local-spellings.md#what-was-deleted)). Rows that another member imported with those builds are not found.

## Since the ledger
Each line names the id that the oldest builds made for it, and an entry of the old log under that id refuses the file, at sea too. That covers only the member's own imports. See [the ledger](../import-ledger.md), and `TestOldLog/oldest_id`.
Another member's rows are [found by their records](anothers-old-rows-are-doubled.md), if those are in reach.
