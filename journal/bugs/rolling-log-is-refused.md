# A log of the last days was refused

**Found by** the testing of the fixes to imports.

**How it showed.** A new sighting had the species, site and count of one that had dropped out.

**Cause.** The two passed for one row with a mended date.

**Fix.** [Their order tells them apart](../another-table-or-a-correction.md#a-mended-row-with-a-made-id).

**Test.** `TestImport_DeletesOnlyARowThatIsSurelyMended`.
