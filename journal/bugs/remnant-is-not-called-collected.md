# A root of which one share was left was not called collected

**Found by** the tester of [an earlier fix](an-old-head-is-uncollected.md).

**How it showed.** After a station returned with a head that the others had collected, a read of it exited 3, and not 1,
until that station gave it up.

**Cause.** Any station's word that it retains a root outweighed the others'.

**Fix.** A read that has failed says "collected" if every station has denied having a part, and most witnesses have
collected the root. It still waits for its timeout first.

**Test.** `TestAnOldHeadOfWhichOnlyAShareIsLeftIsCalledCollectedBeforeItIsGivenUp`.
