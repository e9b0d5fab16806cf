# A patch on a collected root revived a record whose creation had been undone

**Found by** the testing of edits.

**How it showed.** The patch was taken, where it was refused while the root was retained.

**Cause.** The search of that root's commits took every edit but a delete to leave a record.

**Fix.** A restore with no live mark and a withdraw count as deletes, each within its scope. See [exact edits](../exact-edits.md).

**Test.** `TestAbsentFrom_TakesAnUndoneCreationForNoRecord`.
