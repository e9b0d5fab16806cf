# A sheet with no root undid a correction that was made by a revert and a new import

**Found by** the testing of edits and merging.

**How it showed.** Skua reverted an import with a wrong count, and imported the right one. Tern's older sheet put the
wrong count back, with no conflict.

**Cause.** A row counted as first values if its record was not live just before it.

**Fix.** The walk through [the record's past](../what-a-file-has-seen.md) goes on through deletions and undone rows.

**Test.** `TestUpdate_WithNoRootReplacesOnlyWhatNeverChanged`.
