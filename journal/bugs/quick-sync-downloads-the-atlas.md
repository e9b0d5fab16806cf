# A quick sync downloads the atlas

**Found by** a test of boats and links.

**How it showed.** After an import of 10,000 rows, `sync --quick` fetched 4.2 MB of an atlas of 4.5.

**Cause.** Over a base that its parent lacks, each pending edit needs the leaf of its id.

**Fix.** If that would fetch over 2,048 records, the sync waits for its own root as a plain one does. So it takes longer
than `--quick` would, and may refresh kept areas twice. Laying edits over a base at the cost of only what has changed
under them was not built: the view would have to remember, for each id, that two bases agree.

**Test.** `TestQuick_WaitsForItsRootIfThatSavesFetchingTheAtlas`.
