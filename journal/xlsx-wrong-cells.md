# Cells of a workbook were misread

Covers `xlsx-wrong-cells`.

**How it showed.** Row numbers were kept, a formula without a result was dropped, a duration became a date in 1899, `_x000D_` stayed as it was, and dates before
March 1900 were a day early.

**Cause.** The reader knew none of these parts of the format.

**Fix.** It shares the rule for row numbers with text files, refuses a formula without a result unless its column is left out, spells durations as hours,
decodes escapes, and allows for the leap day that the format gives 1900. An empty boolean cell is absent, and no longer false.

**Test.** `TestCellsOfAWorkbookAreReadAsTheyAreShown` in `internal/dwc`.

**Cost.** A workbook that was imported with row numbers counts as corrected once, when it is next imported. An id that was made from a misread cell, which takes
an escape in a name or key, or a date in early 1900, changes with that cell.
