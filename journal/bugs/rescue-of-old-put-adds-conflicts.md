# The rescue of an earlier build's put added conflicts

**Found by** the testing of these fixes, before they were released.

**How it showed.** The copy had a null for each field that it lacked, and its original had none.

**Cause.** One flag said both that a commit was exact and that a copy stays.

**Fix.** They are two, and a copy is exact only if its original is. See [exact edits](../exact-edits.md).

**Test.** `TestEditsOfFolder7/are_rescued_with_the_same_conflicts`.
