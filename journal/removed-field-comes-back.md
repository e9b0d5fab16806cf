# An import brought back a field that a put had removed

Covers `removed-field-comes-back`.

**How it showed.** Another member put a record without a wrong field. The row was corrected in another cell and imported again, and the field was back, with no conflict.

**Cause.** A put stores nothing for a field that it leaves out, so there was nothing to conflict with. That is the merge rule, which stays.

**Fix.** In port, the import is refused if none of the earlier import is left in the record, and the row has a field that the record lacks. At sea the row is marked in the import log.
The next sync that settles makes the same check at the import's parent, and unsets each such field in a commit on that parent, which is then a conflict.

**Test.** `TestAnImportDoesNotBringBackWhatAPutRemoved` and `TestAFieldThatAnImportAtSeaBroughtBackBecomesAConflict` in `internal/atlas`; `TestASyncShowsTheFieldThatAnImportAtSeaBroughtBack`.

**Cost.** The log has only a digest of the earlier row, so a column that is new is treated like one that was removed. The sync after such an import fetches the corrected rows' records,
as an import in port would have, and makes a second call if it wrote. It can't check a row whose import's parent has been collected by then, or whose record the put had left with no field at all.
