# An import ends another member's revert in silence, if that member had redone the row

**Open.** Found by the oracle of edits, seed 4182, which also fails at 8c1e1ecc. The product is wrong. The seed's restored folder plays no part.

**How it shows.** A boat imports a row and reverts that. The station reverts the revert, and then the import. The boat's next import of the row shows with no conflict.
After a plain revert by the station it has one of `_deleted`. No value is lost.

**Cause.** The redo pins the row, so the next import doesn't remove it. It stays undone and idle, and the mark of an idle row counts for nothing (`record/idle.go`).

**Why it is open.** No fix was built. Letting that mark count changes the merge rule. Giving it another origin would have it contest any member's row of that id.

**Test.** `TestKnownBugAnImportEndsTheRevertOfARedoneRowInSilence`
