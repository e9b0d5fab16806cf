# An archive's uncommon extensions left as JSON, and its parent events empty

**Found by** the reading of the known issues (K43).

**How it showed.** A table of permits left as a private column. A cruise left with only its id, and its fields in each haul.

**Cause.** An import kept nothing of where a record's fields had come from.

**Fix.** Its commit has [an outline](../archives-to-publish.md#outlines) of the file. That adds a flag to the commit's header, and a kind of block.
It costs up to 512 KiB an import, which only `keep` and the export of an archive fetch.

**Test.** `TestOutline`, `TestOutline_GivesWayToCorrections`, `TestAnOutlineIsFetchedOnlyForAnArchive`.
