# A query in port left out the record under a deleted row

**Found by** the testing of these fixes, before they were released.

**How it showed.** `get` had it at the same root.

**Cause.** A query never fetched what lay under the row, so that it would work at sea.

**Fix.** It tries for a second, if the row may have changed that record. If no station answers in that time, the record is still left out. See [exact edits](../exact-edits.md).

**Test.** `TestDeletedRow_LeavesWhatLiesUnderIt`.
