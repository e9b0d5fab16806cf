# A skate that is known only by its genus is published exact, unless that is written in one of a few ways

**Found by** the trial of the fixes to publishing.

**How it showed.** `Dipturus unid.` and `g__Dipturus` were exact under a rule for a species.

**Cause.** Any second word outside a list was taken for another epithet.

**Fix.** Only one that is listed or looks Latin is, and the genus may stand anywhere, in any field of names.

**Test.** `TestWhatMayBeTheTaxonIsProtected`.
