# An edit of an undone row left a stump

**Found by** earlier tests, and reproduced from the list of known bugs.

**How it showed.** One boat corrected a row's count while another reverted its import at sea. The record had only an id and a count.

**Cause.** A withdraw removed the row's values.

**Fix.** It leaves them undone, so that they count again for a record which someone has edited. See [exact edits](../exact-edits.md).

**Test.** `TestListedHistories/edit_of_a_row_undone_at_sea`.
