# After a crash, `resolve` replaced a value that nobody had seen

**Found by** the tests of power cuts and clocks.

**How it showed.** A boat listed a conflict of two values, and was killed. A third value arrived, and `resolve` replaced all three.

**Cause.** The note of what was listed was not synced. It was also made only at the list's end, so a long list that was cut off left none.

**Fix.** The note is saved before any bytes of the list go out.

**Cost.** A list that differs from the last one waits for an fsync. If the disk takes no write, the note is only in memory.

**Test.** `TestConflicts_AreNotedBeforeTheyAreShown`.
