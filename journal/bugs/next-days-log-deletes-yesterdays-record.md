# The next day's log deleted a record of yesterday's

**Found by** the testing of the fixes to imports.

**How it showed.** A log without ids was imported each day with `--replace` or `--corrects`. A species had the same count
on two days, and the first day's record was deleted.

**Cause.** The test for rows that are alike by chance was applied only to the refusal.

**Fix.** `--replace` deletes no such record. `--corrects` does so for another date only if all the new rows pair one to
one. A day's log that repeats the last in all but its date still passes for a correction with that option.

**Test.** `TestImport_DeletesOnlyARowThatIsSurelyMended`.
