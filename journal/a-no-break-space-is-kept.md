# A no-break space of Windows-1252 was kept

**How it showed.** `--species "Gadus morhua"` missed a record whose cell ended in one. Found by the tester of the clients and connectors.

**Cause.** Cells were trimmed before they were decoded.

**Fix.** Values are trimmed again once the row has been joined and has its id, so no id changes.

**Test.** `TestTheNoBreakSpaceOfWindows1252IsDroppedButFromIDs` in `internal/dwc`.

**Cost.** Importing such a file again corrects those records.

**Limits.** Ids keep the space, tables are joined with it, and no date is made of a year, month or day that has one.
