# A new segment that the stand-in missed stayed on one disk

**Found by** [an earlier fix](a-rebuild-waits-for-a-station-that-is-down.md), which listed it as its cost (K121). Its test made a new root every 20 s until one was copied.

**Cause.** Only the copier stood in, once for each root, and only if it knew of the outage and of the builder by then.

**Fix.** While enough stations are down to leave some segment one custodian, each station goes over the copier's work every 5 s (`custody/standin.go`). It starts from a root of 20 s before it noticed, and earlier if copies lagged.

**Cost.** A stand-in also fetches some segments that the custodians had copied before they went down.

**Test.** `TestNewSegmentsGetASecondCopyWhileTwoOfTheirCustodiansAreDown` has one try now, and a case in which the outage is noticed only afterwards.
