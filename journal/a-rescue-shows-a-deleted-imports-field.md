# A rescue showed an imported field that a later import had left out

**How it showed.** A boat deleted a row that another had imported, and imported its own without `z`. Aboard, `z` was absent and in conflict. After a rescue it was shown, with no conflict. Found by a tester of the rescue's fixes.

**Cause.** The patch that stands for a field that was left out was made for no import's fields, as it could replace a value that the import had spared.

**Fix.** It is made for those too, unless the field has a settled value. That one is still in conflict with the import's, though the rescue then shows the import's.

**Test.** `TestARescueKeepsTheConflictOfAnImportedFieldThatAnothersImportLeftOut` in `internal/atlas`.

**Cost.** One more side for such a record.
