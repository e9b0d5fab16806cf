# A family in no classification gave a part of its records

**Found by** the reading of the journal (K22).

**How it showed.** Of two cod, only one named its family. `--taxon Gadidae` gave that one with exit 0, and `keep`, `diff` and `pending` said nothing.

**Cause.** Nothing looked at the records that a search left out.

**Fix.** [The rule](../whole-taxa.md) refuses such a search in every command, and names `--stated-only`.

**Test.** `TestUnclassifiedTaxon_isWholeOrRefused`, `TestUnclassifiedTaxon_inEveryCommand` and `TestUnclassifiedTaxon_keptWorksAtSea`. After a refusal, `TestRandomFilters` had asked its judge at the head, and not at the query's root. It now asks at that root, and then checks the same search with the option.
