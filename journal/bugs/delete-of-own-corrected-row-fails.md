# A member's delete in port conflicted with its own earlier patch

**Found by** the testing of these fixes, before they were released.

**How it showed.** The row had been corrected at sea, and was back after the sync.

**Cause.** The delete got a scope whenever the record under the row was not aboard.

**Fix.** A first one asked a station, which [let a timer decide](slow-link-delete-comes-back.md). Now the scope lists the folder's own writers. See [rows at sea](../rows-at-sea.md).

**Test.** `TestDeletedRow_InPortTakesItsOwnRecordAlong`, `TestCorrectedRow_EditReplacesTheBoatsOwnPatch`.
