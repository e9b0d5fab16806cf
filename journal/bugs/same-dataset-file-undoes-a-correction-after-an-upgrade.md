# After an upgrade, the same file with `--dataset` hid a correction

**Found by** the testing of the fixes to imports.

**How it showed.** A boat at sea imported its old file again. Every row was written, against the corrections and deletions
made ashore.

**Cause.** The data set's name, which rows now get as a field, made each a new reading of itself.

**Fix.** A row that lacks only that name is unchanged, and its record stays without it. That leaves
[a filter short](an-imports-dataset-name-finds-nothing.md), which is the lesser harm.

**Test.** `TestImport_OfAnEarlierBuildsFileWithoutItsDatasetsName`.
