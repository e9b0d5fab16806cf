# Sound zips and tables were refused

**Found by** the reading of the documents (K111).

**How it showed.** A zip with a glossary, a blank form or a list of species had "occurrences in both". What pandas writes with tabs and a line break in a cell was refused, and so was R's `write.table`.

**Cause.** Any table with a heading of names was a second one of occurrences. A text's dialect was taken from its headings alone.

**Fix.** [Other tables are judged by their lines](../other-tables.md). Cells among tabs are taken as quoted if only that makes all of the first 256 KiB whole rows. A quoted number before every row, under quoted headings, is R's. Two cases each of `TestShiftedSplitAndCutRowsAreRefused` and `TestASoundFileThatLooksDamagedIsImportedAsItsRefusalSays` were such sound files. They have gained a short row or lost a closing quote, and are refused as before.

**Still refused.** The other shapes of CSV [have the bytes of damaged files](csv-shifted-rows.md#sound-files-that-are-refused). A sheet that lacks a column whose values were unset passes in port, but at sea only the ledger is aboard, which has no edits.
A rebuilt ledger has the digest of a large row's first part alone. To match by that would leave out a correction of a later part in silence, which is worse than the refusal.

**Test.** `TestOtherTables`, `TestDialects_thatOnlyTheRowsShow`.
