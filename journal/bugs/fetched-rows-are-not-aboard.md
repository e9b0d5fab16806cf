# The rows of a fetched search were "not aboard"

**Found by** the tests of the page.

**How it showed.** After `sync FILTERS`, a record of that search could not be read by id at sea: not by `get`, the form, or the second page of a sorted table.

**Cause.** A search is fetched in one index. The locator, which leads from an id to its place there, listed only kept searches.

**Fix.** The key `fetched` holds the last eight fetched selections, and the locator lists what is cached of them. When one drops out, the records under pending edits are pinned, as for a release. A query by id and filter from the page was rejected: it has no conflicts, and leaves `get` as it was.

**Cost.** The first lookup at a new root of an id whose own leaf is not aboard also scans those cached leaves. That was not measured.

**Test.** `TestFetchedRecordsAreReadByIDAtSea`, `web/test/link.test.js`.
