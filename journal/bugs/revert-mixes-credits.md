# A revert gave each record the credits of all the others

**Found by** the testing of edits.

**How it showed.** After one revert, a CC-BY-NC record also had another survey's CC0.

**Cause.** Credits went by a value's dot, and so by the revert's one message.

**Fix.** A restored source names the commit that has its credit. Its origin would not do, as that commit may have arrived only as a copy. A revert of an earlier build, and a rescued copy of any, still give all their credits. See [exact edits](../exact-edits.md).

**Test.** `TestRevert_GivesEachRecordItsOwnCredit`.
