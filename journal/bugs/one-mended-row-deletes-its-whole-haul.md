# One mended row deleted the rest of its haul

**Found by** the testing of the fixes to imports.

**How it showed.** A part of a log without ids, with one name mended, was imported with `--corrects`. All the rows of
that haul that the file lacked were deleted.

**Cause.** A new row could be the partner of any number of gone rows.

**Fix.** Only [a pair that is one to one](../another-table-or-a-correction.md#a-mended-row-with-a-made-id) deletes a
record. Mended rows that are alike in all other cells stay, and are named as `gone`.

**Test.** `TestImport_DeletesOnlyARowThatIsSurelyMended`.
