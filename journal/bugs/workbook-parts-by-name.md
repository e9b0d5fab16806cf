# A workbook's parts were found by Excel's names for them

**Found by** a review of the code.

**How it showed.** With `styles2.xml` dates were numbers, and with `SharedStrings.xml` the workbook was called damaged.

**Cause.** The names were fixed, and a missing part counted as empty.

**Fix.** Parts are found by their relationships, in any case, and by the usual names where there are none. Ids that were made of such numbers stay.

**Test.** `TestWorkbookParts`.
