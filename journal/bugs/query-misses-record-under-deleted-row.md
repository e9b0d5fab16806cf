# A query in port left out the record under a deleted row

**Found by** the testing of these fixes, before they were released.

**How it showed.** `get` had it at the same root.

**Cause.** A query never fetched what lay under the row, so that it would work at sea.

**Fix.** A first one tried for a second, which [let a timer decide](slow-link-query-misses-record.md). Now a query needs that record if the row would match it, and a delete in a kept area hides its row for good, so that none there does. See [rows at sea](../rows-at-sea.md).

**Test.** `TestDeletedRow_LeavesWhatLiesUnderIt`, `TestCorrectedRow_DeletedInAKeptArea`.
