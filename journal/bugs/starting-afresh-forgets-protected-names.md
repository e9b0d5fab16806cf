# Starting the public atlas afresh publishes the exact place of a name that was protected

**Found by** the tests of publishing.

**How it showed.** A new public atlas had the exact place of a former synonym.

**Cause.** Such names were in one peer's note for the old public atlas.

**Fix.** The protected names are read from the commits of every classification that the atlas has had. A publication that
reads all records also reads those. See [failing closed](../failing-closed.md).

**Test.** `TestEveryClassificationProtects`.
