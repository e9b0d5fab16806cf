# A query leaves out the record under a deleted row if the station is slow

**Found by** the testing of these fixes, before they were released.

**How it showed.** The station paused for 2.5 s, and the same query then had one more record.

**Cause.** The query waits one second for that record, and then does without.

**Fix.** None: it is open. A query that reaches a station later could start again. See [exact edits](../exact-edits.md).

**Test.** None yet.
