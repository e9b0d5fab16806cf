# A query leaves out the record under a deleted row if the station is slow

**Found by** the testing of these fixes, before they were released.

**How it showed.** The station paused for 2.5 s, and the same query then had one more record.

**Cause.** The query waits one second for that record, and then does without.

**Fix.** None: it is open. `d98252e2` doesn't have it, but the fix that brought it stays, as [the old bug](correction-at-sea-destroys-hidden-record.md) destroyed others' records. A query that reaches a station later could start again. See [exact edits](../exact-edits.md).

**Test.** `TestKnownBugAQueryMissesTheRecordUnderADeletedRow`. It cuts the link, as a pause would make it depend on timing.
