# The page joined data sets whose names differ by a space

**Found by** a trial of the last fixes, before any release had it.

**How it showed.** One record had the `datasetName` "Skua", and two had "Skua ". The list of data sets had one row of 3, whose search found 1.

**Cause.** The list trimmed each name so as to join blank ones, but its searches go by the exact text.

**Fix.** Only a blank name is joined with none.

**Test.** "data sets whose names differ by a space have a row each", in `web/test/figures.test.js`.
