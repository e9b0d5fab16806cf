# A put's removal of a field vanished beside a concurrent value

**Found by** the list of known issues (K3).

**How it showed.** One boat put a record without `sex` while another set it. The value stayed, with no conflict.

**Cause.** A put reads nothing, so it wrote no null.

**Fix.** Its stamp is a null for every field that it lacks, until an edit answers that field. See [exact edits](../exact-edits.md).

**Test.** `TestExactEdits`, and `put_removes_a_field_beside_a_patch` in `test/editcheck`.
