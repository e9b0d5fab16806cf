# A generalized record is published with the free text of its kept fields, which gives its place

**Found by** the list of known bugs.

**How it showed.** A generalized skate had `female, at the wreck off Oban` for its sex.

**Cause.** Fields were kept by their names.

**Fix.** Each kept field has a test of its value. `datasetName` and `rightsHolder` can have none, so they go only if the
rules say so. See [failing closed](../failing-closed.md).

**Test.** `TestAGeneralizedRecordKeepsOnlyPlainValues`.
