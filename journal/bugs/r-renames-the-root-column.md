# R's name for the column of roots made it a field

**Found by** the tests of `d98252e2`, in the part "files".

**How it showed.** R wrote `X_root`. Later edits were undone, and every record got that field.

**Cause.** The export's own columns were known by their exact headings.

**Fix.** A column is the root's if its heading is the word with what programs put around it, and its cell is a hash. Other headings are matched to the exported fields by their letters and digits. See [the design](../sheets-three-ways.md).

**Tests.** `TestUpdateFindsTheRoot/csv_by_R` and `TestImportOfAResavedExport`, in `internal/front/dwc`.
