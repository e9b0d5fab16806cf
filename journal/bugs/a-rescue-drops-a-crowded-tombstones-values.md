# A rescue dropped the values of a deleted record that was crowded

**How it showed.** With over 16 MiB of pending edits to such a record, only its delete was listed. If another's edit brought it back, it had its old values. Found by the author of [the fix before](rescue-drops-edits-before-a-delete.md).

**Cause.** So many edits are listed by their outcome, and the summary of a crowded tombstone has no fields.

**Fix.** `pending --edits` lists an empty put, a side for each of the record's shares, and the delete after them.

**Test.** `TestARescueKeepsTheValuesOfADeletedRecordThatIsCrowdedAndMuchEdited`.

**Cost.** Those values are all written anew, which can make more conflicts than a sync would have. That is no bug, as every value is kept and each conflict is listed. Over 1,022 shares must be [committed in parts](a-rescue-in-parts-undoes-a-delete.md).

## Replaced by replay
Repair and rescue [copy commits one for one](../replay.md), so the mechanisms above are gone: nothing is set aside, reconciled or listed by sides. That page lists the tests.
