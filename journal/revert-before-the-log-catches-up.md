# A restored boat left out the rows of an import that it had reverted

**How it showed.** In [the check of the promises](promise-checker.md), a boat imported a corrected file and swapped. It was restored to before that, got the import back by a swap, and reverted it.
The same file was then called unchanged, with exit 0, and the record kept its older values.

**Cause.** The import log [catches up](restored-importer-skips-rows.md#the-log-catches-up) at a sync that settles, and before an import, but not before a revert. So the revert finds no such row to let go of.
The next import then takes in the reverted one, and not the revert, which this folder made itself.

**Still open.** `TestKnownBugARestoredBoatThatRevertsASwappedImportLeavesItsRowsOut` shows it every time. A trial in which `atlas.Revert` first calls `CatchUpImportLog`, as `Import` does, passed that check and the tests of reverts.
