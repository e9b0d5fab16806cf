# A field was gone after all three edits of it were undone

**Found by** the testing of these fixes, before they were released.

**How it showed.** A put had removed it, and two patches had set it. The reverts were made apart.

**Cause.** The put's revert brought nothing back behind the other's value, so no second revert woke the first's.

**Fix.** It does, as for a field that the put had set. See [exact edits](../exact-edits.md).

**Test.** `TestUndo/removal_by_a_put_and_both_later_values`.
