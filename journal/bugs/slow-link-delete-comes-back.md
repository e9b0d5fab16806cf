# A delete in port comes back as a conflict if the station is slow

**Found by** the testing of these fixes, before they were released.

**How it showed.** The row had been corrected at sea, and the station paused for 1.6 s.

**Cause.** The commit waits one second for what lies under the row, and then takes itself to be at sea.

**Fix.** None: it is open. `d98252e2` doesn't have it, but the fix that brought it stays, as [the old bug](correction-at-sea-destroys-hidden-record.md) destroyed others' records. To wait for the whole timeout would hold up every such edit at sea. See [exact edits](../exact-edits.md).

**Test.** `TestKnownBugADeleteComesBackIfTheStationIsSilent`. It cuts the link, as a pause would make it depend on timing.
