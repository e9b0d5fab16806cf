# A rescue showed an imported field that a later import had left out

**How it showed.** A boat deleted a row that another had imported, and imported its own without `z`. Aboard, `z` was absent and in conflict. After a rescue it was shown, with no conflict. Found by a tester of the rescue's fixes.

**Cause.** The patch that stands for a field that was left out was made for no import's fields, as it could replace a value that the import had spared.

## Still open
**What was tried.** That patch was made for imports' fields too, unless the field had a settled value. A tester of that fix found that it erased a settled value all the same: after an import
the record's state is read without its base, which need not be aboard. That is worse than a field that is shown again, so the fix was taken back.

**Tests.** `TestKnownBugARescueShowsAnImportedFieldThatAnothersImportLeftOut`, and `TestARescueOfTwoMembersImportsKeepsTheShoresValue`, which fails with that fix.

## Replaced by replay
Repair and rescue [copy commits one for one](../replay.md), so the mechanisms above are gone: nothing is set aside, reconciled or listed by sides. That page lists the tests.
