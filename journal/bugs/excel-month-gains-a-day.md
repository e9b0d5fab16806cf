# A workbook's month gained a day

**Found by** the tests of `d98252e2`, in the part "leads".

**How it showed.** `March 2021` was imported as `2021-03-01`, also over a record's `2021-03`.

**Cause.** All formats of dates were one style.

**Fix.** A first day in a format with no day is a month. The literal reading keeps the day, so no id changes. See [the design](../sheets-three-ways.md).

**Tests.** `TestCellsOfAWorkbookAreReadAsTheyAreShown` and `TestUpdateColumn/months_gain_a_day`, in `internal/front/dwc`.
