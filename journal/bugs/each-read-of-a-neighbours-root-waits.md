# Each read of a neighbour's root waited

**Found by** a test of the fixes to reads at sea.

**How it showed.** Once the neighbour had gone, each read of its commit's root took 2 s, though all commits were aboard.

**Cause.** Since [a fix](neighbours-commit-root-is-unreadable.md), the commits that stand in for a signed base were not remembered, so each read looked for a station again.

**Fix.** They are remembered, as for any other base. A choice of the base's own trees is not, as its commits may come into reach, so those reads still wait.

**Test.** `TestNeighboursCommit_IsReadAgainWithoutAsking`.
