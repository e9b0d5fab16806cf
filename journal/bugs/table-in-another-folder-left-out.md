# A zip's other tables were left out

**Found by** the reading of the documents (K26).

**How it showed.** A table with unknown headings in another folder, or an `.xls`, `.xlsb` or `.ods` with none that is known, was only listed. So were events in another folder. Tables over eight folders down, or named `.dat`, were not even listed.

**Cause.** A table counted only if it was recognised.

**Fix.** [Every table is joined, is plainly without records, or stops the import](../other-tables.md).

**Test.** `TestOtherTables`, `TestContainers`.
