# A failed search for an older build's imports stopped all catching up

**How it showed.** The tester of the fixes to imports saw it in the code. If some history was out of reach, a restored folder of an older build didn't learn of its member's later imports either, although those were aboard.

**Cause.** The error of `importedByOlderBuilds` skipped the step after it.

**Fix.** That step is taken all the same, and the search is left for the next time.

**Test.** `TestAnOlderBuildsLogCatchesUpAlthoughSomeHistoryIsOutOfReach`.

**Cost.** None.
