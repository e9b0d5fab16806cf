# Redoing or keeping an undone row conflicts with corrections made meanwhile

**Found by** the testing of these fixes, before they were released.

**How it showed.** The correction is shown, and the row's value is listed beside it.

**Cause.** A source can't stop being undone, so the row is written again, where the correction had not seen it.

**Fix.** None: it is open, and nothing is lost. To write only a live mark would leave the row undone, and any later row would then hide it in silence. A count of undoings in place of the flag would do, at the price of another rule. See [exact edits](../exact-edits.md).

**Test.** `TestKnownBugARedoneRowConflictsWithACorrectionMadeMeanwhile`.
