# A measurement was doubled if both its type and its value were corrected

**Found by** the testing of edits and merging.

**How it showed.** `length` 500 became `total length` 50 under one UUID, and the record had both.

**Cause.** Such a row was taken for one of another table that numbers its rows alike.

**Fix.** A row with the same id is that row. Under a short id, where it may well be another table's, the update is
refused unless `--corrects` is given.

**Test.** `TestUpdateOfMeasurements`.
