# A row that was imported and undone twice left another's patch by itself

**Found by** the testing of these fixes, before they were released.

**How it showed.** The record had only the patched field, and no conflict.

**Cause.** The second row had removed the first, and the patch had never seen the second.

**Fix.** The likeliest undone row counts, with a `_deleted` conflict. That is the second, as the first is gone: `TestKnownBugAnEditOfAnUndoneRowRevivesALaterOne`. See [exact edits](../exact-edits.md).

**An attempt at the rest.** The second revert brought the first row back, undone, and ranked above an unedited row. An edit of the first then revived the first. But a restore of one stamp must write the other again, which no edit has then answered, so an edit of the *second* row showed the first's values. One story of `TestUndo` also lost its `_deleted` conflict, and every undone row would stay stored. It was dropped, as the bug loses nothing.

**Test.** `TestUndo/two_creations_beside_an_edit_of_the_first`.
