# With no byte free, a small boat's query at a shared tag that is new to it exits 1

**Found by** the tests of the recorder.

**How it showed.** It said that the new names and shared tags can't be saved. A store with ballast was not tried.

**Cause.** Only `members` makes do with names that are held in memory.

**Why it is open.** No fix was tried.

**Test.** None: the one that was tried didn't show it every time
