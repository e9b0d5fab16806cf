# A line of NDJSON dropped an earlier one with its id

**Found by** the testing of the known list.

**How it showed.** Of a cod and a sole under one id, the cod was in no commit.

**Cause.** The importer kept the last line of each id.

**Fix.** It numbers them, as a table's reader does, and the report lists them as `numbered`. The guesses at whether such
lines were two tables are deleted.

**Test.** `TestImport/numbers_the_lines_of_one_id`.
