# A workbook's 25% was imported as 0.25

**Found by** the tests of files.

**How it showed.** A cover of 25% was 0.25 per cent.

**Cause.** Of all number formats, only dates and durations were known.

**Fix.** [A number is read as its format shows it](../number-formats.md).

**Test.** `TestNumberFormats`.
