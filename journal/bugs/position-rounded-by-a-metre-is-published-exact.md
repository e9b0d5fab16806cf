# A record of a protected haul is published exact if its position has one decimal fewer

**Found by** the trial of the fixes to publishing.

**How it showed.** A cod of a skate's haul was exact, as its position had one decimal fewer.

**Cause.** Points met only if they were equal.

**Fix.** If either has no event, they meet within a square kilometre on one day.

**Test.** `TestTracksAndCellsOfAnySizeAreShared`.
