# Beyond 500, the count of gone records included deleted ones

**Found by** the testing of limits.

**How it showed.** With 600 left of 10,000, `gone` was 10,000.

**Cause.** Once its list was full, the import counted keys unread.

**Fix.** It reads all that are aboard. It still fetches no more than the list needs, so a count with records out of
reach is marked `at_most`.

**Test.** `TestImport_CountsOnlyLiveRecordsAsGone`.
