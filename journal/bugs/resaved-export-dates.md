# An export's respelt dates became text

**Found by** the tests of `d98252e2`, in the part "files".

**How it showed.** Excel wrote `3/4/2021`. Every date whose day was 12 or less was overwritten with that text.

**Cause.** The dates of a file that was taken for an untouched export were neither settled nor refused.

**Fix.** The order comes from the cells that are no longer as exported, and the file is refused if they don't show it. A plain import asks the column if no day in it is still in ISO 8601. If all of those are in doubt too, a plain import refuses a file whose lines end as Excel's do. In any other it keeps them as text, since an export as it was written can look the same. See [the design](../sheets-three-ways.md).

**Tests.** `TestUpdateColumn/american_dates`, `TestUpdateColumn/order_in_doubt` and `TestImportOfAResavedExport`, in `internal/front/dwc`.
