# The genus Pimephales is refused as an order

**Found by** the test of the fixes.

**How it showed.** One record of `Pimephales sp.` had `--taxon Pimephales` refused.

**Cause.** Its ending is that of botanists' orders, and the highest rank of any record won.

**Fix.** A record that shows a genus outweighs an ending. Vertebrata, a red alga, is still refused beside a cod, on purpose: most who ask for it mean the subphylum, and would get only the alga with exit 0. `--stated-only` finds the alga.

**Test.** `TestUnclassifiedTaxon_isWholeOrRefused`.
