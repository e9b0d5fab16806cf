# A row that was imported and undone twice left another's patch by itself

**Found by** the testing of these fixes, before they were released.

**How it showed.** The record had only the patched field, and no conflict.

**Cause.** The second row had removed the first, and the patch had never seen the second.

**Fix.** The likeliest undone row counts, with a `_deleted` conflict. That is the second, as the first is gone: `TestKnownBugAnEditOfAnUndoneRowRevivesALaterOne`. See [exact edits](../exact-edits.md).

**Test.** `TestUndo/two_creations_beside_an_edit_of_the_first`.
