# An import that changed nothing revived a deleted record, and overrode a correction

**Found by** the testing of the fix of [agreeing imports](revert-takes-anothers-import.md), which caused it.

**How it showed.** A member imported another's file, on a head from before that one's settled delete and patch. It reported 3 unchanged. After its sync the deleted record and the old value showed again, each in a conflict.

**Cause.** An agreeing row is written, and so is concurrent with every edit that its head lacks.

**Fix.** The import compares those records at the stations' root, and exits 2 if one has changed. Only to note such a row as seen was ruled out: the change may be the revert that it must outlast.

**Test.** `TestImportThatAgreesWithAnOldHead`.

**What remains.** At sea, or beside an edit that is still pending elsewhere, the row is written and the differences are listed conflicts, as for any row whose record is not aboard.
A trace that stays idle behind the values it agrees with would spare those. It was not built, as the ledger, rescues and reverts would all have to learn a new kind of row.

`TestKnownBugARowThatAgreesAtSeaRevivesADeletedRecord` shows that.
