# After two sorts had failed together, the first's arrow stayed

**Found by** the tests of [the fix for one](failed-sort-keeps-its-arrow.md).

**How it showed.** A second heading was pressed before the first sort had failed. The first's arrow then stood over unsorted rows.

**Cause.** A failure restored the sort that was last asked for before it, whose rows had never come.

**Fix.** It restores the sort and the place of the rows that are listed.

**Test.** "nor for two that have failed together" in `web/test/searches.test.js`.
