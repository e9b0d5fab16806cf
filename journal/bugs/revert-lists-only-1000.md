# A revert listed only 1,000 of the records that it left

**Found by** earlier tests, and reproduced from the list of known bugs.

**How it showed.** Of 1,005 records that had been written since, five were only counted.

**Cause.** The result's list had a fixed bound.

**Fix.** The bound is gone. The list is held in memory, with an id and some names for each record.

**Test.** `TestRevertListsAllThatItLeft`.
