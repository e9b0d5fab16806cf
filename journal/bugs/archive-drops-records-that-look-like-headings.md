# An archive's records were dropped as headings

**Found by** the testing of files and answers.

**How it showed.** Rows in which two cells were their columns' names, as `tagged` and `released`, were left out at a
table's start, and refused further down.

**Cause.** Any two such cells made a row the headings.

**Fix.** A row of an export is a record, and so is one with a number or a date where those belong. Any other is the
headings only if half its cells are such names. A first row that may be either is refused.

**Test.** `TestArchiveExport_BringsBackWhatLooksLikeItsOwnMarks`.
