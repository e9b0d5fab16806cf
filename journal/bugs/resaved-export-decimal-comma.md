# An export with decimal commas multiplied depths by 1,000

**Found by** the tests of `d98252e2`, in the part "files".

**How it showed.** An export was saved with decimal commas, and commas between its cells. The untouched depth `"1,125"` became 1125.

**Cause.** Any file with commas and `_root` was taken to be as it was written, so a comma set off thousands.

**Fix.** In an update, the respelt cells give the mark, and a cell that is its exported value is untouched. A plain import asks the column, as for any table. See [the design](../sheets-three-ways.md).

**Tests.** `TestUpdateColumn/decimal_commas` and `TestImportOfAResavedExport`, in `internal/front/dwc`.
