# A renamed file doubled an earlier build's import

**Found by** a tester of the fixes to files.

**How it showed.** `log (1).csv` added the rows of `log.csv` again.

**Cause.** The [check](../rows-under-new-ids.md) took the names of earlier imports from their labels, and earlier builds noted none.

**Fix.** If any of the last imports is such a build's, up to 256 names are read off the ledger's ids, with one seek for each.

**Test.** `TestDoubles_OfAnEarlierBuildsImport`.
