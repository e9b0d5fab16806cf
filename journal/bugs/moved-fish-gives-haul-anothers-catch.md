# After a fish was moved, an archive gave its new haul the old haul's catch

**Found by** the tests of the fixes.

**Cause.** [The fix for renames](renamed-haul-gives-its-measurements-to-each-fish.md) gave such a row to the record's event, even if that event's other records lacked it.

**Fix.** It then stays with its record. Any such row also keeps the `eventID` that it came with, as a filter may leave only moved records in an event.

**What remains.** If the old haul was renamed too, its row leaves both with that and with the moved record.

**Test.** `TestArchiveExport_MeasurementsOfAChangedEvent`

**Since then.** What remained is fixed: [the copies choose one writer](../splits-are-found-by-reading.md#an-archive).
