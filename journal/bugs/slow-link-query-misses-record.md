# A query leaves out the record under a deleted row if the station is slow

**Found by** the testing of these fixes, before they were released.

**How it showed.** The station paused for 2.5 s, and the same query then had one more record.

**Cause.** The query waits one second for that record, and then does without.

**Fix.** A query needs the record under a deleted row exactly if that row would match it. It then waits or fails as for any other data. See [rows at sea](../rows-at-sea.md).

**Test.** `TestCorrectedRow_QueryHasOneAnswer`.
