# A new segment that the stand-in missed stayed on one disk

**Found by** [an earlier fix](a-rebuild-waits-for-a-station-that-is-down.md), which listed it as its cost (K121). Its test made a new root every 20 s until one was copied.

**Cause.** Only the copier stood in, once for each root, and only if it knew of the outage and of the builder by then.

**Fix.** None of its own. Each job is now built by a second station too, which keeps its copy, and that is a stand-in if need be.
A loop that went over the copier's work every 5 s was built at the same time. It was taken out again, as the test passed without it.

**Test.** `TestNewSegmentsGetASecondCopyWhileTwoOfTheirCustodiansAreDown` has one try now, and a case in which the outage is noticed only afterwards.
