# An id that only one table showed as `H001` lost its event

**Found by** a tester of the fixes to files.

**How it showed.** Records had no place or date, though a spreadsheet matches those cells.

**Cause.** Cells had come to be read as they are shown, and only that text was looked up.

**Fix.** A link that leads nowhere is also tried by the number that a workbook stores, on either side.

**Test.** `TestLinks`.
