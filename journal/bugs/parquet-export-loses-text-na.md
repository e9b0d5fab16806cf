# The text `NA` was lost when a GeoParquet export was imported

**Found by** a tester who followed up leads.

**How it showed.** A recorder's initials were gone.

**Cause.** An export's strings were read as a table's cells.

**Fix.** They come back as they are, and so do their names. The same reading had trimmed texts, respelt dates and made numbers of strings. The metadata lists the columns of text that also hold numbers, and a column with both `12` and `"12"` is JSON.

**Test.** `TestExport_ComesBackAsItLeft`.
