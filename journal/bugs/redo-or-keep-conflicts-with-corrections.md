# Redoing or keeping an undone row conflicts with corrections made meanwhile

**Found by** the testing of these fixes, before they were released.

**How it showed.** The correction is shown, and the row's value is listed beside it.

**Cause.** A source can't stop being undone, so the row is written again, where the correction had not seen it.

**Fix.** None: it is open, and nothing is lost. A redo that writes only a live mark was built. It ends the false conflict, but leaves the row undone, and loses a value in silence in `two_undone_rows_are_redone_apart`. A count of undoings in place of the flag would do, at the price of another rule. See [exact edits](../exact-edits.md).

**Why that takes a change of format.** A correction removes only the values that it has seen, which are the original source's. So the redone row must count by that source alone. There are three ways, and none does:

| Way | What goes wrong |
|---|---|
| The source stays undone, and nothing is written again | No edit clears that flag, and an undone source is idle beside any other stamp. The row vanishes beside another member's, with no conflict |
| It is written again as well, but displaced or behind a rival | A displaced value is still in conflict. One behind a rival would have to wake when another row comes, but it goes only by an origin that it names, and that row's is not known |
| The first revert doesn't leave the source undone | [Its values show in another member's record](undone-rows-show-in-anothers-records.md) |

**Test.** `TestRedo_LeavesACorrectionThatWasMadeMeanwhile`.

**Since then** it has been fixed, by a change of format: [an edit names its row](../rows-that-hide.md).
