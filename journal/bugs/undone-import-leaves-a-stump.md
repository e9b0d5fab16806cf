# An edit of a row that was undone at sea left a record of one field

**Found by** the list of known issues (K37).

**How it showed.** The record had the corrected count, but no name, date or position.

**Cause.** A withdraw removed the row.

**Fix.** It leaves the row undone, which counts again for an edit that has no other. See [exact edits](../exact-edits.md).

**Test.** `edit_of_a_row_undone_at_sea` in `test/editcheck`.
