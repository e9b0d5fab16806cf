# An undone import came back with no conflict

**Found by** the testing of these fixes, before they were released.

**How it showed.** A put had replaced the row meanwhile, and was then reverted.

**Cause.** A later undoing had given the first one's mark its own origin.

**Fix.** The mark keeps its origin, as a withdrawn one, and a revert that brings the row back keeps the mark. See [exact edits](../exact-edits.md).

**Test.** `TestUndo/put_over_a_row_that_was_undone_meanwhile`.
