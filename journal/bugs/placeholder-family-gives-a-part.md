# A placeholder passes for a family

**Found by** the test of the fixes.

**How it showed.** A cod whose family was `#N/A`, `nan` or `0` was left out of `--taxon Gadidae` with exit 0.

**Cause.** Any word outside a short list counted as another family.

**Fix.** No list has every language's placeholders, so a family must end in -ae, as -idae, -aceae and Compositae do. Other ranks have no such rule, and rely on a longer list. An informal family, such as `Clade I`, now counts as none too.

**Test.** `TestUnclassifiedTaxon_isWholeOrRefused`.
