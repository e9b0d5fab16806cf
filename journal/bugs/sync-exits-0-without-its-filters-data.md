# A sync exits 0 without its filters' data

**Found by** the list of known bugs.

**How it showed.** `sync FILTERS` warned that the data would not stay in the cache, and exited 0.

**Cause.** A failed prefetch was only a field of the result.

**Fix.** It is one of [the duties of a sync](../duties-of-a-sync.md), and the field is gone. Such a sync leaves its
conflicts for the next to report.

**Test.** `TestASyncWhoseFiltersDataDoesNotComeFailsAndStillSettles`,
`TestASyncSaysThatItsQuerysDataWillNotStayInTheCache`. Both asked for the field before, and now ask for the error.
