# A revert vanished beside a concurrent edit

**Found by** the tests of edits.

**How it showed.** A revert that only removed a field made no conflict with another member's patch of it. And after two reverts of one delete, undoing one deleted the record again.

**Cause.** Such a restore wrote no null, and its live mark had no origin, so nothing was left to compare.

**Fix.** A revert writes a displaced null for a field that it removes, and takes back only its own commit's values and marks. See [exact edits](../exact-edits.md).

**Test.** `TestListedHistories/revert_removes_a_field_beside_a_patch` and `one_of_two_reverts_is_reverted`.
