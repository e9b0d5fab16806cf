# A stale `taxonRank` makes a genus a family

**Found by** the test of the fixes.

**How it showed.** A record that was patched from Gadidae to *Gadus morhua*, and kept its rank, had `--taxon Gadus` refused, and was left out of `--taxon Gadidae` with exit 0.

**Cause.** The stated rank outweighed an epithet, so that `Natantia larvae` could be a suborder.

**Fix.** An epithet outweighs a rank that no ending bears out, and a few stages of life are no epithets. The rank of family is not believed of a name that doesn't end in -ae.

**Test.** `TestUnclassifiedTaxon_isWholeOrRefused`.
