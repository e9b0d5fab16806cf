# A mended row without an id counted twice

**Found by** the testing of the known list.

**How it showed.** A name, date or position was mended in a log without ids. The row got a new id, and the old record
stayed.

**Cause.** Nothing paired a row that had gone with one that had come.

**Fix.** [Such a pair](../another-table-or-a-correction.md) has the file refused. With `--corrects` the old record is
deleted, if the pair is one to one, and the record is unedited and in reach.

**Test.** `TestImport_OfAMendedRowWithoutAnID`.
