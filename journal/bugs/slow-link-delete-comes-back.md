# A delete in port comes back as a conflict if the station is slow

**Found by** the testing of these fixes, before they were released.

**How it showed.** The row had been corrected at sea, and the station paused for 1.6 s.

**Cause.** The commit waits one second for what lies under the row, and then takes itself to be at sea.

**Fix.** The commit asks no station. Its scope lists the folder's own writers, so it takes their patches along, at sea as in port. See [rows at sea](../rows-at-sea.md).

**Test.** `TestCorrectedRow_EditReplacesTheBoatsOwnPatch`.
