# Undoing a patch brings back a value of a row that was undone

**Found by** the laws of undoing.

**How it showed.** A put, a patch of it and an import; then the undo of the put, and of the patch. The put's value was in
conflict with the import's, until an undo and redo ended that.

**Cause.** `takeBack` wrote what the patch had replaced, whether or not its row still stood.

**Fix.** It writes such a value undone, so that it counts only if its row is redone. To leave it out was tried, and gave
edits with nothing to write. A row that the target itself took away, as a delete does, is not such a row. The first fix, which
the table counts, missed that, and failed `TestSequences/redone_row_shows_once_anothers_delete_is_undone`.

| Of 1,500 histories of seven commands, these break | Redo | Redo all | Order | Apart | Redo shows | Apart, listed |
|---|---|---|---|---|---|---|
| Before | 7 | 11 | 6 | 2 | 1 | 39 |
| After | 5 | 9 | 5 | 2 | 1 | 39 |

**What is left.** The others have several causes, and [stay open](../laws-of-undoing.md#what-is-left). The same value comes
back if the two undos are concurrent. Two histories that show another value, which were not looked into:

- `a put; a stale-sheet; b syncs import; a syncs patch-y; b syncs undo 2; a stale-sheet; a undo 5`, on the undo and redo of 4.
- `b import; a syncs put; b syncs import; a syncs delete; b undo 1; a syncs patch-y; b syncs put`, on those of 4 and 6.

**Test.** `TestUndoOfAPatchBringsBackNoValueOfAnUndoneRow`. The known bug has another history for the law of redo.
