# An import brought back a field that a put had removed

Covers `removed-field-comes-back`.

**How it showed.** Another member put a record without a wrong field. The row was corrected in another cell and imported again, and the field was back, with no conflict.

**Cause.** A put stores nothing for a field that it leaves out, so there was nothing to conflict with. That is the merge rule, which stays.

**Fix.** In port, the import is refused if none of the earlier import is left in the record, and the row has a field that the record lacks. At sea the row is marked in the import log.
The next sync that settles makes the same check at the import's parent, and unsets each such field in a commit on that parent, which is then a conflict.

**Test.** `TestAnImportDoesNotBringBackWhatAPutRemoved` and `TestAFieldThatAnImportAtSeaBroughtBackBecomesAConflict` in `internal/atlas`; `TestASyncShowsTheFieldThatAnImportAtSeaBroughtBack`.

**Cost.** The log has only a digest of the earlier row, so a column that is new is treated like one that was removed. The sync after such an import fetches the corrected rows' records,
as an import in port would have, and makes a second call if it wrote.

## Attempts to break it
**Broken three ways, and fixed.** The field came back in silence:
- if the row was corrected twice before the sync, as only the last import was checked, and that had found the one before it. The log now names the first unchecked import, and the check goes back to that one;
- if the put had left no field. Every corrected row is now checked at its parent (both in `TestARemovedFieldIsContestedAfterSeveralCorrectionsAtSea`);
- if the import's parent had been collected. The sync also waited out its timeout for that root. It now reads the commits of the displaced values, which are never collected,
  to see whether a put wrote them (`TestASyncShowsTheFieldThatAnImportOnACollectedRootBroughtBack`).

A crash between the sync's commit and its save of the log makes no second commit, even after the conflict was resolved (`TestAFieldIsNotContestedTwiceAfterACrash`).
A put that the boat had not received when it imported is concurrent with the import. By the merge rule, that has no conflict with a field that it leaves out.

**Cost.** That sync reads all corrected rows at their imports' parents, and not only those that others had written.

**Still open.** A put that left no field, before an import whose parent has been collected (`TestKnownBugAnImportOnACollectedRootRefillsAnEmptiedRecord`). The import leaves no trace of such a put in the record,
and the root that had it is gone. To find it would take reading every commit since the earlier import. To assume it would make a conflict of every field of every row corrected on a long voyage.
