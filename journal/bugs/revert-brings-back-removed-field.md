# Undoing a put brought back a field that another member had removed

**Found by** the list of known issues (K6).

**How it showed.** A put had changed only the count. Its revert, beside a put without `sex`, brought `sex` back with no conflict.

**Cause.** The revert writes the whole row again, and the other put had no null.

**Fix.** That put's null is now a conflict with it. The revert still writes the field, to give it back its origin. See [exact edits](../exact-edits.md).

**Test.** `TestUndo/put_beside_anothers_removal`.
