# An archive's round trip lost a field named `credits`

**Found by** the testing of files and answers.

**How it showed.** If another record had a field `root`, `credits` was gone.

**Cause.** The two were taken for an export's own columns, as programs respell them.

**Fix.** They are so only in a row whose cell is a root.

**Test.** `TestArchiveExport_BringsBackWhatLooksLikeItsOwnMarks`.
