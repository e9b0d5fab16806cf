# The advice to add `--map` doubled every record

**Found by** the tester of files.

**How it showed.** A logbook without ids, imported again with the advised option, gave each row twice.

**Cause.** Made ids hash the date and position by their mapped names, and the advice came after the commit.

**Fix.** Such advice refuses a first import, and rows that were imported under other ids are refused. See [Rows under new ids](../rows-under-new-ids.md).

**Test.** `TestRowsUnderNewIDs`.
