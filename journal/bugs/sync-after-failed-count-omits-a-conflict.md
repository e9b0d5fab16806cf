# After a sync that couldn't count, the next left out a conflict of the meantime

**Found by** the testing of edits.

**Cause.** The boat noted only the records that the stations had listed for the first root.

**Fix.** When a count fails, all the records of its commits are noted.

**Test.** `TestASyncAfterAFailedCountHasTheConflictsOfTheMeantime`
