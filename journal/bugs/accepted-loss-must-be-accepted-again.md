# A returning boat raised a loss that had been accepted

**Found by** the tests of [the proof of a forgotten root](forgotten-root-goes-unnoticed.md).

**Cause.** Only a witness that had itself withheld `fresh` knew when that ended. A new or emptied one took the boat's old root for news.

**Fix.** Stations pass that time on as they catch up.

**Test.** `TestDisksThatWereRolledBackAreShownUpByABoat`.
