# Cells of a workbook were misread

Covers `xlsx-wrong-cells`.

**How it showed.** Row numbers were kept, a formula without a result was dropped, a duration became a date in 1899, `_x000D_` stayed as it was, and dates before
March 1900 were a day early.

**Cause.** The reader knew none of these parts of the format.

**Fix.** It shares the rule for row numbers with text files, refuses a formula without a result unless its column is left out, spells durations as hours,
decodes escapes, and allows for the leap day that the format gives 1900. An empty boolean cell is absent, and no longer false.

**Test.** `TestCellsOfAWorkbookAreReadAsTheyAreShown` in `internal/dwc`.

**Cost.** A workbook that was imported with row numbers counts as corrected once, when it is next imported. An `occurrenceID` that itself has an escape, such as
`a_x000D_`, is now read rightly, and so is another id than before.

## Attempts to break it
Workbooks from LibreOffice, GDAL, openpyxl, XlsxWriter and pandas were imported by `d609c87` and by this build, and compared. That found five faults, now mended.

- The fix made dates before March 1900 a day late if LibreOffice or GDAL wrote them, as those have no 29 February 1900. The workbook names its program, which now decides.
- Dates before 1900 were negative numbers. (GDAL writes those a day late, and they are read as written.)
- Made ids changed with cells that used to be misread. They are now made from the earlier reading, so importing again doubles nothing.
- XlsxWriter saves 0 as the result of every formula, which put records on the equator. That is refused where the workbook asks to be computed when it is opened.
- A cell that was merged across rows gave its value only to the first. That is refused, as a count may be meant for all together.

**Tests.** `TestOldDatesAreReadAsTheirProgramMeantAndKeepTheirIDs` and `TestCellsWhoseValueAWorkbookDoesNotGiveAreRefused`.
**Cost.** Such workbooks must be saved again, or unmerged, even if the 0 is right or the merged cell empty.
