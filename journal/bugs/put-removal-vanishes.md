# A put's removal of a field vanished

**Found by** earlier tests, and reproduced from the list of known bugs.

**How it showed.** One boat put a record without `sex`, while another set it. The value showed, with no conflict.

**Cause.** A put left nothing for the fields that it lacked.

**Fix.** An exact put or import has an unshown null for each of them. See [exact edits](../exact-edits.md).

**Test.** `TestListedHistories/put_removes_a_field_beside_a_patch`, `TestExactEdits`.
