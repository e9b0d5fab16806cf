# An undone edit hides the revert of a rescue

**Found by** the tests of the fixes.

**How it showed.** A rescue is reverted, all its fields are edited, and that edit is reverted. The file then exits 0, counts its commits as skipped, and brings nothing back. It is a case of [an older bug](undone-rescue-is-skipped.md).

**Cause.** The first revert is found by its dots in the records, and the later commits have replaced those.

**Why it is open.** No fix was tried. A look behind each later revert would also find reverts that have since been undone, and so refuse files that stand. Only a reading of all later commits would be sure.

**Fixed later,** by [reading the headers](../reverts-of-a-rescue.md#naming-the-reverts).

**Test.** `TestRescue_NamesTheRevertsThatKeepItsCommitsUndone`.
