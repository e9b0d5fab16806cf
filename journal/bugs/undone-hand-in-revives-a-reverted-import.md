# Undoing a hand-in revived a reverted import

**Found by** the recorded check.

**How it showed.** After an import, its revert and a corrected import, `revert --author` left the first file's rows alive.

**Cause.** That of [the withdrawn file](undoing-a-voyage-brings-back-a-withdrawn-file.md).

**Fix.** Each command is now [undone in its turn](../reverts-in-turn.md), by the code of a single revert. Its test then showed that the redo
failed even one revert at a time: a row could not be redone once another had come and gone under its id, as the marks of that one passed for
a later write. Those marks are no longer compared.

**Test.** `TestHandIn_IsUndoneAndRedoneWhole/second_file`, and `TestRunAll_IsEachRevertInTurn`.
`TestUndo/redo_of_a_row_after_another_came_and_went`.
