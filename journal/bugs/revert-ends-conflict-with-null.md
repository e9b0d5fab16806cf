# A revert didn't bring back a conflict with null

**Found by** the list of known issues (K18).

**How it showed.** An import with `--replace` had ended such a conflict. Its revert, beside another revert, undid and listed nothing.

**Cause.** The stamps had changed, so the record was left whole, and the null was no value that could be compared.

**Fix.** A revert counts each stamp's null as a value, and takes its own row from beside the others. See [exact edits](../exact-edits.md).

**Test.** `revert_brings_back_a_conflict_with_null` in `test/editcheck`, and `TestUndo/choice_against_a_puts_removal`.
