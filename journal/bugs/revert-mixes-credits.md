# A revert gave each record the credits of all the others

**Found by** the tests of edits.

**How it showed.** After undoing a commit over several data sets, a CC-BY-NC record also had another survey's CC0.

**Cause.** Credits went by a value's dot, which was the revert's, and its one message had them all.

**Fix.** A restored value is credited by its origin. See [exact edits](../exact-edits.md).

**Test.** `TestRevert_GivesEachRecordItsOwnCredit`.
