# An earlier build's revert of a rescued import was unknown to the ledger (K40)

**Found by** the reading of [an earlier fix](files-and-filters-tried-afresh.md#a-revert-of-a-rescued-copy-missed-the-ledger).

**How it showed.** The same file left the undone rows out.

**Cause.** That revert's writer has no mark, and the ledger finds its member's commits by theirs.

**Fix.** If an import is from before folder version 9, and the log has a writer that is tied to it as a copy's is, its unchanged rows are looked up.
One whose record has this member's revert of that import is written. Asking for the author of every writer would also work at sea, but costs each folder thousands of requests.

A record that is out of reach tells nothing, so the import then exits 3. `--corrects` writes those rows, once, as in [a restored folder](restored-folder-skips-rows.md). To write them unasked would revive deleted records.

**Cost.** At sea such a file is also refused if its copy was never reverted, or if a writer is tied to it by chance. One in 16,384 of that day's writers is.

**What remains.** A copy is not found if its build tied no writers, as none did before 8e1bb49f. The test writes such a revert itself: no such build was run.

**Test.** `TestImport_AfterAnEarlierBuildsRevertOfACopy` and `TestImport_AtSeaAfterAnEarlierBuildsRevertOfACopy`.

**Since then** it turned out that no build made such a copy: see [what earlier builds left unclear](../unclear-old-data.md).
