# An update of another field ended a conflict with a delete

**Found by** the testing of edits.

**How it showed.** `update license=CC0` left the record live with no conflict, though nobody had chosen.

**Cause.** A patch removed every mark that it had seen.

**Fix.** It removes only live marks, unless it has no field, as that of `resolve _deleted=false`. See [exact edits](../exact-edits.md).

**Test.** `TestExactEdits`, and `update_beside_an_open_delete` in `test/editcheck`.
