# An export that has been through R's data.table turns every list into broken text

**Found by** the tests of the clients.

**How it showed.** `fwrite(fread(export))` and `import --update` changed `measurements` and `higherEventIDs` in all 16,846 records of a real archive, with exit 0.

**Cause.** `fread` leaves the doubled quotes of CSV as they are, and `fwrite` doubles them again. That was no known loss, and so an edit.

**Fix.** It is a loss like the others, which a cell that keeps its quotes disproves. Edited cells of such a file are read back too.

**Test.** `TestUpdateColumn/doubled_quotes`
