# Two lone coordinates merged to a position that nobody reported

**Found by** earlier tests, and reproduced from the list of known bugs.

**How it showed.** With `commit`, one boat moved a record from 55, 3 to latitude 56, and another to longitude 4. It showed at 56, 4, with no conflict.

**Cause.** Each coordinate merges by itself, and only some commands wrote the other too.

**Fix.** `atlas` completes every patch of one coordinate, whichever interface sent it. See [exact edits](../exact-edits.md).

**Test.** `TestCommitsOfOneCoordinateEachAreAConflict`, `TestListedHistories/lone_coordinates`.
