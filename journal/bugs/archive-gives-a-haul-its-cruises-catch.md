# An archive with some fields gave a haul its cruise's catch

**Found by** the testing of the known list.

**How it showed.** With `--fields` that lacked `parentEventID`, the cruise's measurement was filed under a haul.

**Cause.** The writer finds a row's event by the record's events, which had been left out.

**Fix.** An archive with `eventID` or `measurements` always has the events above too.

**Test.** `TestArchiveExport_WithSomeFieldsKeepsMeasurementsWithTheirEvents`.
