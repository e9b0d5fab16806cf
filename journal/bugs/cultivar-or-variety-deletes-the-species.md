# A cultivar, a serovar or a variety with a capital meant its species

**Found by** the tests of the fixes to names.

**How it showed.** `delete --taxon "Saccharina japonica 'Sanhai'"` deleted the species. So did `var. Balticus`, `serovar Typhi`, `sp. gray` and `sp. E in Munday, 1999`. The first and last were caused by [the new rule](../reading-names.md).

**Cause.** Each has a word that could be an author's.

**Fix.** No author is in quotes, follows a mark of rank, or is the bare capital after `sp.`. Three famous authors that are also a colour or a place count as labels there.

**Test.** `TestTaxonKey`.
