# An earlier build's polygon got no credits

**Found by** the tester of the operator's tools.

**How it showed.** A band with an edge of over 180° was kept before the upgrade. After a sync, an export within it
exited 3 at sea.

**Cause.** The credits were found by a query of the kept filter, which is now refused, and that error was dropped.

**Fix.** They are found from [what a kept query needs](../kept-needs.md), which only selects keys. A failure to read
those is now the warning of the sync.

**Test.** `TestAnEarlierBuildsPolygonGetsCredits`.
