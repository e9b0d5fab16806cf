# A restored boat left out the rows of an import that it had reverted

**How it showed.** In [the check of the promises](../promise-checker.md), a boat imported a corrected file and swapped. It was restored to before that, got the import back by a swap, and reverted it.
The same file was then called unchanged, with exit 0, and the record kept its older values.

**Cause.** The import log [caught up](restored-importer-skips-rows.md#the-log-catches-up) at a sync that settles, and before an import, but not before a revert. So the revert found no such row to let go of.
The next import then took in the reverted one, and not the revert, which this folder made itself.

**Fix.** A revert first has the log catch up with what is aboard, as an import does.

**Test.** `TestARestoredBoatThatRevertsASwappedImportTakesItsRowsAgain`, which was the known bug's, with the same checks.

**Cost.** A revert reads those imports once, where the next import would have, and then waits for any import under way.
