# A rescue in parts brought a deleted record back

**How it showed.** A boat had put one record 1,100 times, and deleted it. Its rescue was refused for too many sides, and committing it in parts, as the error advised, undid the delete.
Found by a tester of [the fix before](rescue-drops-edits-before-a-delete.md).

**Cause.** Each put that was all written over had a side of its own. And a delete comes after only the lines of its own part.

**Fix.** Of such puts on one root, which all remove the same, one is listed. The error says to keep a record's lines together, and to delete it again if they must be split.

**Test.** "more puts than sides" in `TestARescueKeepsTheEditsBeforeADelete`.

**Cost.** None.

## Replaced by replay
Repair and rescue [copy commits one for one](../replay.md), so the mechanisms above are gone: nothing is set aside, reconciled or listed by sides. That page lists the tests.
