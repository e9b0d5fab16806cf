# If the older of two moves of a record is reverted first, each revert can leave that record for the other

**Found by** the tests of the fixes.

**How it showed.** A station was renamed, and one of its records then moved to another haul. After the first commit's revert, the second's was barred as `_splits_event`. The records are listed, and the other order restores all.

**Cause.** The [fix that keeps an event whole](revert-splits-haul-whose-others-moved.md). It takes the records that the first revert brought back for ones that have moved since.

**Why it is open.** No fix was tried. The one that caused it stays, as the bug before it was silent.

**Test.** `TestKnownBugTwoRevertsBarEachOther`

**Since then.** Fixed by [deleting the guard](../splits-are-found-by-reading.md).
