# The same file, imported after the upgrade, covered corrections

**Found by** a tester of the fixes to files.

**How it showed.** A deleted record came back and a corrected name gave way, both as conflicts, as a measurement was now read otherwise.

**Cause.** A row that an earlier build had misread was written whole, like any corrected row.

**Fix.** It is written only if its record is known to be unedited. Any other is left out and counted as `not_mended`, and `--corrects` writes it. To patch just the fields that are read otherwise was ruled out: that would put an event's footprint beside a position that was removed on purpose. The row is known by its literal reading, or by that with its respelt cells. One whose single field was changed both by an old respelling and a new fix, such as a list of measurements with decimal commas, still counts as corrected.

**Test.** `TestMending`, `TestARowCarriesTheReadingOfFolderVersion8`.
