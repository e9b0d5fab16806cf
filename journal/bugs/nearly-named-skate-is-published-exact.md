# A protected skate is published at its exact place if its name is one letter off, or only its genus

**Found by** the list of known bugs.

**How it showed.** `Dipturus battis` and `Dipturus sp.` were exact under a rule for the species.

**Cause.** Only the very name counted.

**Fix.** Names are read by the search's own reader, without accents, and whatever may be the taxon is protected. Some records
that aren't are generalized too, until `unprotected` lists their name. See [failing closed](../failing-closed.md).

**Test.** `TestWhatMayBeTheTaxonIsProtected`.
