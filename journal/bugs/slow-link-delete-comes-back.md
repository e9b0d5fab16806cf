# A delete in port comes back as a conflict if the station is slow

**Found by** the testing of these fixes, before they were released.

**How it showed.** The row had been corrected at sea, and the station paused for 1.6 s.

**Cause.** The commit waits one second for what lies under the row, and then takes itself to be at sea.

**Fix.** None: it is open. To wait for the whole timeout would hold up every such edit at sea. See [exact edits](../exact-edits.md).

**Test.** None yet.
