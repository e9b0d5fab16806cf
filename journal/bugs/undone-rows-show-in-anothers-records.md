# An undone row showed in another member's record

**Found by** the tests of edits.

**How it showed.** The wrong file was imported and reverted. Another boat's new record with one of its ids got that row's species and position.

**Cause.** Undoing a creation left a tombstone with the values, which any live mark revived.

**Fix.** An undone source counts for nothing in a record that has another row. See [exact edits](../exact-edits.md).

**Test.** `TestListedHistories/undone_row_beside_anothers_record`.
