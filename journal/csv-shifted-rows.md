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
if a row starts as the first or the last before it did. A sound file is still refused if most of its short rows add up in pairs, such as rows of 3 cells under 5 headings.
