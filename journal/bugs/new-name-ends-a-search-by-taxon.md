# A new name ended a search by taxon at sea

**Found by** [a tester of asking the shore](asking-the-shore-tried-afresh.md#a-new-name-at-sea).

**How it showed.** The crew recorded a name that the kept part of a large classification lacked, and the kept search
exited 3.

**Cause.** Any name may be a synonym of one in the taxon, and entries point only upward.

**Fix.** A kept query that names a taxon holds the whole classification: some 77 MB for 1.5 million names, and again
when an import replaces it. Its dry run says so. The entries under that taxon would do, but they lie in the order of
their names, so finding them reads all, and those of a large taxon are in most leaves. For other kept queries, `keep`
and each sync fetch the entries of the pending records' names, and `gc` spares them.

**Test.** `TestAKeptTaxonPlacesANewName`, `TestAKeptAreaPlacesTheNamesThatWerePendingInPort`.

## Still open
On a boat that keeps no taxon, a search by taxon that meets a name first recorded at sea exits 3. Only the whole
classification can place it, and a small area should not cost 77 MB unasked. `taxa keep` asks for it.
