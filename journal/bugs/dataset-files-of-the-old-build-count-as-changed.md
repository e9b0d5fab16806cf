# An earlier build's file with `--dataset` counted as changed

**Found by** the testing of the fixes to imports.

**How it showed.** An unchanged row hid a patch, and the first import could no longer be reverted. The same command was
refused for another member, and for rows with no field free for the name.

**Cause.** [The name was a new reading of each row](same-dataset-file-undoes-a-correction-after-an-upgrade.md).

**Fix.** As there. A row that a record in reach shows without the name is written without it, and so is one with no
field free.

**Test.** `TestImport_OfAnEarlierBuildsFileWithoutItsDatasetsName`.
