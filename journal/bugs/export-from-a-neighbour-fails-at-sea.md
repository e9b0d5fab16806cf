# A search that a neighbour could answer failed at sea

**Found by** the tester of these fixes. No release had it.

**How it showed.** A boat with pending rows exported an area that its neighbour kept, and exited 3 after its timeout.

**Cause.** The first try was offline, and the second made every check, which needs a station. Neither did without the
checks and asked the neighbour.

**Fix.** The second try does, for as long as no station is heard: see [one decision on the link](../one-decision-on-the-link.md).

**Test.** `TestChecks_leaveASearchAtSeaToItsNeighbour`.
