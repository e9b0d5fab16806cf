# A stand-in that confirmed a segment kept only a part of it

**Found by** the full run of the tests.

**How it showed.** With two custodians down and not yet noticed, a new segment stayed on one disk, as in K121.

**Cause.** Since [the fix for a filling station](filling-station-stops-all-settling.md), a confirmer that lacks the old segment fetches only the touched nodes. A custodian is sent the rest later, but a stand-in isn't.

**Fix.** Only a custodian takes that short cut.

**Test.** `TestNewSegmentsGetASecondCopyWhileTwoOfTheirCustodiansAreDown`.
