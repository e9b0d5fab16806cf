# Cells that were cleared in an export were passed over in silence

**Found by** the testing of the manual's work.

**How it showed.** A wrong value was cleared in a spreadsheet. `import --update` kept it, and listed nothing.

**Cause.** Only cells with a value reached the database.

**Fix.** The reader also names an export's empty columns. A cleared cell is in doubt, as GDAL and pandas empty what they
can't read, so the file is refused: `--edited` removes the value, and `--untouched` keeps it. To remove it unasked would
lose data for scripts that rely on empty cells changing nothing.

**Test.** The cases `cleared…` of `TestUpdateColumn`.
