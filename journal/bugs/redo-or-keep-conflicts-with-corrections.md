# Redoing or keeping an undone row conflicts with corrections made meanwhile

**Found by** the testing of these fixes, before they were released.

**How it showed.** The correction is shown, and the row's value is listed beside it.

**Cause.** A source can't stop being undone, so the row is written again, where the correction had not seen it.

**Fix.** None: it is open, and nothing is lost. A redo that writes only a live mark was built. It ends the false conflict, but leaves the row undone, and loses a value in silence in `two_undone_rows_are_redone_apart`. A count of undoings in place of the flag would do, at the price of another rule. See [exact edits](../exact-edits.md).

**Test.** `TestKnownBugARedoneRowConflictsWithACorrectionMadeMeanwhile`.
