# A record on a protected haul's track is published exact if the track is long, crosses 180°, or is shared by the parent event

**Found by** the trial of the fixes to publishing.

**How it showed.** A cod on a skate's longline of 40 km was exact, and so was one on a tow over 180°.

**Cause.** A large shape had only the squares of its vertices, and no shape counted within a parent event.

**Fix.** Tracks are compared by their distance, on one day or under one parent.

**Test.** `TestTracksAndCellsOfAnySizeAreShared`.
