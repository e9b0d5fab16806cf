# A neighbour's true root was refused if a new station had signed it

**Found by** the tests of [the check of made-up roots](made-up-root-is-read.md).

**Cause.** The reader believed only stations of its own roster, and had sailed before that one joined. Its query exited 3.

**Fix.** The answer has the signer's credential too. A boat believes a station that its roster doesn't refuse.

**Cost.** The thief of such a station's token can make up a root for a boat that has not heard of that station.

**Test.** `TestANeighboursRootIsReadThoughItsStationIsNewToTheReader`.
