# Shifted, split and cut rows were imported

Covers `csv-shifted-rows`.

**How it showed.** A latitude `55,1` shifted its row, a quoted line break in a tab-separated file made two records, and a file that was cut in mid-row overwrote
a good record.

**Cause.** `eachRow` overlooked extra cells that were empty, and only counted short rows.

**Fix.** Extra cells are refused unless every row has the same empty ones. Even then they are refused if there is only one row, or if every row has what may be
a number split at its decimal comma. In an archive without headings, the first row sets the width. A short row is refused if it or the row before has an
unclosed quote, or if the file ends in it. A cut inside the very last cell of a row can't be seen, as a file need not end with a line end.

**Test.** `TestShiftedSplitAndCutRowsAreRefused` in `internal/dwc`.

**Cost.** Some untidy files that imported before are now refused, with their line.

## Attempts to break it
Files from R, pandas and GDAL, and damaged ones, were imported by `d609c87` and by this build. The real files import as before. Four kinds still made up records, and are now refused:
a line break in a cell without quotes; R's `write.table` with row numbers and an empty last column, which shifted every row; a second line of headings; and a tail of zero bytes.
One sound kind was refused, and is taken again: rows that all end in a comma, whose year and month passed for a split number.

**Test.** `TestRowsThatWouldMakeUpARecordAreRefused`. **Cost.** A file whose rows all start with a small number and end in one cell too many is refused, even if that number is its id.
A split row still can't be told in a file that has as many rows that are merely short.

Sound files whose rows end in a delimiter were refused if their first column was a year or a haul's number. R never repeats a row's number, so they are now taken
if a row starts as the first or the last before it did.

17,000 sound tables from Python's `csv` module, in four delimiters and four encodings, were imported as they were written. The only ones refused had tabs, and quoted cells with tabs or line breaks, as documented.

## Sound files that are refused
Five kinds are left: rows that end in a delimiter (only one row, only some rows, rows with what may be a split number, or with a first column like R's); R's row numbers; a short last row without a line end;
tabs with quoted line breaks or tabs, under unquoted headings; and short rows that add up in pairs. Each has the bytes of some damaged file, so no reader can take the one and refuse the other.
The advice for three of them didn't help, or meant writing the whole file again. Now each refusal names the smallest change that says what was meant, as does [files.md](../../docs/files.md).

**Test.** `TestASoundFileThatLooksDamagedIsImportedAsItsRefusalSays` makes each change, checks the record, and checks that a damaged row is still refused.
**Cost.** Once the headings have a column for the trailing delimiter, a row that shifts into that column and lacks its own trailing delimiter is not noticed, as in any file whose rows leave out empty cells.
