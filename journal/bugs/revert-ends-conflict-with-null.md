# A revert didn't bring back a conflict with null

**Found by** earlier tests, and reproduced from the list of known bugs.

**How it showed.** An `import --replace` had ended such a conflict, beside another member's put and its revert. Reverting the import undid nothing, and listed nothing.

**Cause.** The null was only inferred from the other imports of the record, so the states that a revert compares didn't differ in it.

**Fix.** An omission is part of its source, and a revert takes back its own values beside others'. See [exact edits](../exact-edits.md).

**Test.** `TestListedHistories/revert_brings_back_a_conflict_with_null`.
