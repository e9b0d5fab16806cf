# A pending classification downloaded the atlas

**Found by** clients.

**How it showed.** After `taxa import` on a boat, a count of 3 records took all 2.5 MB of the atlas. The dry run had
said nothing.

**Cause.** Only the boat has that classification, so the stations were asked for the records of any taxon.

**Fix.** If those are over 10,000, not aboard, and not narrowed by a condition, the search is refused until a sync.
`--scan` still reads them. The dry run weighs them all.

**Test.** `TestPendingClassification_downloadsNoAtlas`.
