# A revert listed only the first 1,000 records that it left

**Found by** the list of known issues (K110).

**How it showed.** The rest were only counted.

**Cause.** A bound on the result's memory.

**Fix.** All are listed. The result now takes memory for each. See [exact edits](../exact-edits.md).

**Test.** `TestRevertListsAllThatItLeft`.
