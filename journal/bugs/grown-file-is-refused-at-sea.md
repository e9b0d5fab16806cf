# At sea, a file whose old import was rescued is refused, though nobody reverted that

**Found by** the tests of the fixes.

**How it showed.** The file had gained rows, and exited 3. `--corrects` then revived a deleted record, and made 2,001 conflicts.

**Cause.** It is the cost of [refusing rows that may have been reverted](old-revert-of-a-copy.md).

**Why it is open.** At sea the two cases look alike, and the bug before lost rows in silence. In port the file imports as it is.

**Test.** None: the refusal is meant
