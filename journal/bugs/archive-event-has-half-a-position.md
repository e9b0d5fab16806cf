# An exported event had a longitude and no latitude

**Found by** the tester of files.

**How it showed.** After one record's latitude was corrected, its event had half a position.

**Cause.** The records were compared field by field.

**Fix.** The export uses the import's groups. See [Whole places, and owners](../whole-places-and-owners.md).

**Test.** `TestArchiveExport_EventsHaveWholes`.
