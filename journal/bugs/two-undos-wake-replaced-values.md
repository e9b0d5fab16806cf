# Two reverts of different fields woke replaced values

**Found by** the testing of these fixes, before they were released.

**How it showed.** Both were in conflict with a later correction of their one rival.

**Cause.** Any two reverts were taken for those of two rivals.

**Fix.** The rivals must differ too. See [exact edits](../exact-edits.md).

**Test.** `TestUndo/two_fields_beside_a_later_correction`.
