# A protected `Isoetes` is published at its exact position if it is written `Isoëtes`

**Found by** a reading of other projects' public reports.

**How it showed.** `Isoëtes` was exact under a rule for `Isoetes`.

**Cause.** Words kept their accents.

**Fix.** Names are read by the search's own reader, without accents, and whatever may be the taxon is protected. Some records
that aren't are generalized too, until `unprotected` lists their name. See [failing closed](../failing-closed.md).

**Test.** `TestWhatMayBeTheTaxonIsProtected`.
