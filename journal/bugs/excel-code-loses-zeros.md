# A workbook's code `0007` was imported as `7`

**Found by** following up the leads.

**How it showed.** A search for the catalogue number `0007` found nothing.

**Cause.** Of all number formats, only dates and durations were known.

**Fix.** [A number is read as its format shows it](../number-formats.md).

**Test.** `TestNumberFormats`, `TestNumberFormats_changeNoMadeID`.
