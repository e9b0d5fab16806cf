# A protected subspecies is published at its exact position if its name has the species' authors

**Found by** a reading of other projects' public reports.

**How it showed.** A subspecies was exact if its name had the species' authors.

**Cause.** Only two words could stand between those of a name.

**Fix.** Names are read by the search's own reader, without accents, and whatever may be the taxon is protected. Some records
that aren't are generalized too, until `unprotected` lists their name. See [failing closed](../failing-closed.md).

**Test.** `TestWhatMayBeTheTaxonIsProtected`.
