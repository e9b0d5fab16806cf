# A record of an embargoed data set is published if its `datasetName` lists a second one

**Found by** a reading of other projects' public reports.

**How it showed.** A record with `Skua 2026 | Minch` was published.

**Cause.** The whole value was compared.

**Fix.** So is each item of a list. See [failing closed](../failing-closed.md).

**Test.** `TestWhatMayBeOfTheDatasetIsWithheld`.
