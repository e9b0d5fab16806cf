# A revert of a classification at sea removed nearly all of it

**Found by** the testing of these fixes, before they were released.

**How it showed.** After the sync, `--taxon` gave 1 of 3 records, with exit 0.

**Cause.** The revert undid the entries that were aboard, among them the one that names the edition. All others had only the newer edition's values.

**Fix.** If any entry is out of reach, the revert undoes nothing, and exits 3.

**Test.** `TestTaxaAreRevertedWholeOrNotAtAll`.
