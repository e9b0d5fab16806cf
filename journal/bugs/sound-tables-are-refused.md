# Sound zips and tables were refused

**Found by** the reading of the documents (K111).

**How it showed.** A zip with a glossary, a blank form or a list of species had "occurrences in both". What pandas writes with tabs and a line break in a cell was refused, and so was R's `write.table`.

**Cause.** Any table with a heading of names was a second one of occurrences. A text's dialect was taken from its headings alone.

**Fix.** [Other tables are judged by their lines](../other-tables.md). Cells among tabs are taken as quoted if only that makes all of the first 256 KiB whole rows. A quoted number before every row, under quoted headings, is R's. Two cases each of `TestShiftedSplitAndCutRowsAreRefused` and `TestASoundFileThatLooksDamagedIsImportedAsItsRefusalSays` were such sound files. They have gained a short row or lost a closing quote, and are refused as before.

**Still refused.** The other shapes of CSV [have the bytes of damaged files](csv-shifted-rows.md#sound-files-that-are-refused).

**A sheet that lacks a column whose values were unset** passed in port, but at sea was judged by the ledger, which has no edits. A row whose import is still pending is now judged by what the pending edits have left of it.
For a settled record that is not aboard, no rule can tell. The boat holds the same ledger, and nothing of the record but a hash, whether the value was unset or is still there. In the second case the sheet would strip it,
so both are refused, which loses nothing.

**A row of over 1 MiB** was refused after a restore, if its record had been edited. It is written as an import and patches, and a rebuilt ledger had the digest of the first alone.
The ledger now joins the parts, at the cost of reading their commits twice. One that an earlier build rebuilt keeps its digest.

**Test.** `TestOtherTables`, `TestDialects_thatOnlyTheRowsShow`, `TestLargeRow_afterARestore`, `TestSheetThatLacksAnUnsetColumn_ofRowsAboard`.
