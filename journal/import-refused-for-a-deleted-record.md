# An import was refused with advice that could not be followed

**How it showed.** A member put an imported record without a field, and it was then deleted. A corrected file was refused with the advice to patch that field, and `patch` said that there was no such record.

**Cause.** The refusal that keeps [a removed field from coming back](removed-field-comes-back.md) had words only for a live record.

**Fix.** Only the words have changed: leave the row out, or put the record with that field. The refusal stays, as the row would bring the record back with a field that was removed. `d609c87` imported the file.

**Test.** `TestTheRefusalOfARowWhoseRecordWasDeletedGivesAdviceThatWorks`, which follows the advice.
