# A member's delete in port conflicted with its own earlier patch

**Found by** the testing of these fixes, before they were released.

**How it showed.** The row had been corrected at sea, and was back after the sync.

**Cause.** The delete got a scope whenever the record under the row was not aboard.

**Fix.** For a corrected row, the commit first asks a station for it. At sea it is still a listed conflict, as the boat can't tell whose patch may be there. See [exact edits](../exact-edits.md).

**Test.** `TestDeletedRow_InPortTakesItsOwnRecordAlong`.
