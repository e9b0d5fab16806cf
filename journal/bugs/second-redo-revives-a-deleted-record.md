# A later file revived the record that it deleted

**Found by** the tests of the fixes.

**How it showed.** After two rescues and two reverts, a file that deleted the boat's own record made it live, with a `_deleted` conflict.

**Cause.** [A fix](undone-rescue-is-skipped.md) had a file undo the revert of its earlier rescue. The copy of the delete had not seen the values that this had restored.

**Fix.** That fix is undone: a file undoes no revert.

**Test.** `TestRescue_OfNewCommitsUndoesNoRevert`.
