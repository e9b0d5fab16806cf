# A publication of the difference lets out a protected family's record, where one from nothing and a search are refused

**Found by** the tests of publishing.

**How it showed.** A record of a protected family was exact, where a first publication was refused.

**Cause.** Only the names in the difference were checked.

**Fix.** Under such a rule, a new identification has every record read. A name that the classification can't place is
generalized. See [failing closed](../failing-closed.md).

**Test.** `TestAHigherTaxonProtectsWhatCantBePlaced`.
