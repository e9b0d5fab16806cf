# An earlier build's classification loses to an older one

**Found by** the test of the fixes.

**How it showed.** A boat imported a table at sea, after the upgraded shore had imported another. After its own upgrade and sync, searches went by the shore's.

**Cause.** An earlier build writes no [edition](../whole-taxa.md#editions), so its import is in no conflict with one that does.

**Still open.** No fix was built. The commit can't be changed, as its root is known. A second one at the upgrade would have the upgrade's time, and so beat tables that are truly later. To date that one back would order them rightly, but a `revert` of the root that the import printed would then undo nothing. Nor can the merged root show the earlier build's table, as the other import has replaced every entry that it left unchanged. To keep those would change the merge rule, and so roots. For readers to compare times would take a pass over all entries, as such an import wrote only those that it changed. Nothing is lost: a revert of the other, or a new import, shows the table.

**Test.** `TestKnownBugAnEarlierBuildsLaterClassificationLoses`.
