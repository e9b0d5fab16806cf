# A row that was imported and undone twice left another's patch by itself

**Found by** the testing of these fixes, before they were released.

**How it showed.** The record had only the patched field, and no conflict.

**Cause.** The second row had removed the first, and the patch had never seen the second.

**Fix.** The likeliest undone row counts, with a `_deleted` conflict. That is the second, as the first is gone. See [exact edits](../exact-edits.md).

**An attempt at the rest.** The second revert brought the first row back, undone, and ranked above an unedited row. An edit of the first then revived the first. But a restore of one stamp must write the other again, which no edit has then answered, so an edit of the *second* row showed the first's values. One story of `TestUndo` also lost its `_deleted` conflict, and every undone row would stay stored. It was dropped, as the bug loses nothing.

**Why no revert can mend it.** The put has removed the first row for good. If a revert writes that again, the patch has not seen the new values, so the one that it had replaced is in conflict with it.

**An attempt at the put.** On states, the second row was written as an import that lists no writer, which only hides the first. An edit of either row then revives the right one.
But if the second row had been patched, and that undone too, both rows have answered a field and rank alike, and the second is revived as before. A put would also have to read its record to choose its op, and it reads nothing.
An edit would have to name its row, which takes a change of format.

**Test.** `TestUndo/two_creations_beside_an_edit_of_the_first`.

**Since then** it has been fixed, by a change of format: [an edit names its row](../rows-that-hide.md).
