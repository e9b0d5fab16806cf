# A workbook's later sheet of records was left out, if it had no headings and another order of columns

**Found by** the reading of the documents (K25).

**How it showed.** The import exited 0, and listed the sheet as not read.

**Cause.** A line had to fit the first sheet column by column.

**Fix.** [Its cells may fit in any order](../ambiguous-sheets.md#a-later-sheet-with-no-headings), and the workbook is then refused without `--sheet`. So it is for [any other sheet that is not plainly notes](../other-tables.md).

**Test.** `TestLaterSheetsWithoutHeadings`.
