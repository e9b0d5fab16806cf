# An earlier build's revert of a rescued import was unknown to the ledger (K40)

**Found by** the reading of [an earlier fix](files-and-filters-tried-afresh.md#a-revert-of-a-rescued-copy-missed-the-ledger).

**How it showed.** The same file left the undone rows out.

**Cause.** That revert's writer has no mark, and the ledger finds its member's commits by theirs.

**Fix.** If an import is from before folder version 9, and the log has a writer that is tied to it as a copy's is, its unchanged rows are looked up.
One whose record has this member's revert of that import is written. Asking for the author of every writer would also work at sea, but costs each folder thousands of requests.

**What remains.** A record that is out of reach tells nothing. Nor is a copy found if its build tied no writers. The test writes such a revert itself: no such build was run.

**Test.** `TestImport_AfterAnEarlierBuildsRevertOfACopy`, and `TestKnownBugAnEarlierBuildsRevertOfACopyIsUnknownAtSea`.
