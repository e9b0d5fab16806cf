# A sorted page didn't say that its records were on another datum

**Found by** following up earlier leads.

**How it showed.** With `sort`, `/api/query` lacked the headers `Tidewater-Other-Datums`, `Tidewater-Unclassified` and `Tidewater-Stale`.

**Cause.** Sorted pages had their own, shorter list of headers.

**Fix.** `describePage` sets the headers of both kinds of page. A sorted page reads all that match, so its count of other datums is that of the whole answer.

**Test.** `TestSortedPage_hasItsNotes`.
