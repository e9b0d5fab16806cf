# A record that once named an embargoed data set is published when that name is reworded

**Found by** the tests of publishing.

**How it showed.** Any member ended an embargo by rewording `datasetName`.

**Cause.** What a field once named counted only if the field was gone.

**Fix.** A record is in each data set that any commit has named for its id. So a record that was given the name in error
stays out until the embargo ends. See [failing closed](../failing-closed.md).

**Test.** `TestCorrectionsStayInTheirDataset`.
