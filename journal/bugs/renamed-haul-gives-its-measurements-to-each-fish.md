# After a haul was renamed, an archive gave its measurements to each occurrence

**Found by** the tests of the fixes.

**How it showed.** A catch weight of 500 left three times, each with an `occurrenceID`.

**Cause.** The copies in the records' lists keep the old `eventID`, and a row that named none of its record's events was taken for the record's own.

**Fix.** Such a row leaves once, with the nearest event that has just the records that hold it. Failing that, it leaves once for each event all of whose records have it, or else [with its record](moved-fish-gives-haul-anothers-catch.md).
A record that was moved away doesn't repeat what its old event still writes. Rewriting the lists in the rename was rejected: it would conflict with every edit of a measurement, and mend no existing record.

**What remains.** The rows of a renamed cruise with only one haul go to that haul. If `--fields` leaves the parents out, each haul has its cruise's rows.

**Test.** `TestArchiveExport_MeasurementsOfAChangedEvent`
