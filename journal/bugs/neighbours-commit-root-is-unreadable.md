# At sea, a neighbour's commit on a newer root can't be read

**Found by** a test of the fixes to trust.

**How it showed.** `query --root` of a neighbour's put exits 3 if that boat left port later, though the put's base can be read.

**Cause.** By the code, `trustedBase` doesn't take the station's word that `Locate` brings, and so wants the base's settled commits, which no boat holds.

**Fix.** None has been tried.

**Test.** `TestKnownBugANeighboursCommitOnANewerRootCannotBeReadAtSea`.
