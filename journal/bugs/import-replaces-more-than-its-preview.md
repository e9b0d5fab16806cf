# An import on the page replaced more than its preview had said

**Found by** the second tests of the page.

**How it showed.** With "Replace what other members wrote", the preview said "1 changed, 19 unchanged". A boat handed in edits of
8 records meanwhile. The import changed 9, with no question and no conflict.

**Cause.** Only an update was held to its preview, by its parent.

**Fix.** The page sends the preview's counts as `previewed`. The import is refused, between deciding its rows and writing them, if
any is now greater, and the page previews again. A row that was out of reach may meet any fate, so a link that comes or goes
refuses nothing. A second dry run in the page would have left a gap as long as the upload. A parent won't do, as rows are decided
with the head's ledger. Counts don't notice an edit of a record that the preview was to replace anyway.

**Cost.** One more field in the socket's options of an import.

**Test.** `web/test/figures.test.js`.
