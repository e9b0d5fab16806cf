# A file that is imported again under an embargoed data set's name is published all the same

**Found by** the tests of publishing.

**How it showed.** A sheet was imported without `--dataset`, and again with it. Its rows were published.

**Cause.** The second import left unchanged rows out, so its commit had the name and no ids.

**Fix.** It notes them as seen when the name is new. See [failing closed](../failing-closed.md).

**Test.** `TestWhatMayBeOfTheDatasetIsWithheld`.
