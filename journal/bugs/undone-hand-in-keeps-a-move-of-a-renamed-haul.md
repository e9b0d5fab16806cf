# Undoing a hand-in kept the move of a renamed haul

**Found by** the testing of edits and merging.

**How it showed.** A boat moved a haul, another member renamed it, and the boat made any other commit. `revert --author` left the move, and
listed it.

**Cause.** A rename was told from a move by the hand-in's newest commit, and not by the one that was being undone.

**Fix.** Each command is now [undone in its turn](../reverts-in-turn.md), by the code of a single revert. It sees the haul's other records
as the turns before will leave them.

**Test.** `TestHandIn_MoveOfARenamedHaulIsUndone`.
