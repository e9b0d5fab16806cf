# Reverting one side of a conflict revived an older value

**Found by** the testing of these fixes, before they were released.

**How it showed.** Another member chose the other side meanwhile, and the value from before both was back in conflict.

**Cause.** A value behind a rival counted as soon as that was gone, even if an edit had replaced it.

**Fix.** It takes an undone row, or a second revert that brought the value back too. See [exact edits](../exact-edits.md).

**Test.** `TestUndo/one_side_while_another_chooses_the_other`.
