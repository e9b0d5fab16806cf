# A name that the classification had under a protected taxon is published exact, if its first record comes after a change

**Found by** the tests of publishing.

**How it showed.** A synonym was exact if its first record came as the classification lost it.

**Cause.** Only names that records had at a publication were remembered.

**Fix.** The protected names are read from the commits of every classification that the atlas has had. A publication that
reads all records also reads those. See [failing closed](../failing-closed.md).

**Test.** `TestEveryClassificationProtects`.
