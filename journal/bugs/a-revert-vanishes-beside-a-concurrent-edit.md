# A revert vanished beside a concurrent edit

**Found by** the testing of edits.

**How it showed.** A revert that removed a field had no conflict with a concurrent value. And undoing one of two reverts of a delete took both.

**Cause.** The revert wrote no null, and all live marks counted as one.

**Fix.** It writes a null that is never shown. What two reverts have both restored is left to the second undoing. See [exact edits](../exact-edits.md).

**Test.** `TestUndo/added_field_beside_anothers_value` and `TestUndo/one_of_two_reverts_of_a_delete`.
