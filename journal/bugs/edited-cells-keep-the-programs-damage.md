# An edited cell keeps the quotes that data.table has doubled, or the `0` that GDAL has made of `no`

**Found by** the tests of the fixes.

**How it showed.** A typing error was mended in the file's only text with a quote. A `yes` was changed to `no` before GDAL saved the file, which was then imported with `--untouched`.

**Cause.** Only untouched cells showed what to take back, and those of words made booleans show nothing.

**Fix.** A cell whose own quotes are all doubled is read back too. Two cases are open, and no fix was tried. A cell with both doubled and single quotes is written as it is. So is the `0`: the column may have no untouched cell that shows which word it was.

**Test.** `TestUpdateColumn/doubled_quotes_of_an_edited_text`, `TestKnownBugAnEditedCellKeepsWhatAProgramDid`

**Since then.** Such a cell [is in doubt, and refused](../sheets-keep-both-readings.md#an-edit-that-may-be-damaged).
