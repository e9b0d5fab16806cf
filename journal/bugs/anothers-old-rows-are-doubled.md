# Rows that another member had imported with folder version 1 were doubled

**Found by** the reading of the known issues.

**How it showed.** Those builds made some ids of the event's date, where later ones take the row's. The same file, imported by another member today, added each such row again.

**Cause.** The import looked for the old id only among its own member's imports.

**Fix.** It reads the record under the old id too, and refuses the file if that may be the row. To refuse for any live record there would be wrong, as a like row of that event with no date of its own has that id today.
So the record must have no import's stamp, and must have the row's year, month and day, or any of those and an edit since. It costs one more read for each new row that has two ids.

**Test.** `TestOldID_OfAnotherMembersImport`.

## Still open
At sea, with that record out of reach, the rows are added and counted as unchecked (`TestKnownBugAnothersRowsOfFolderVersion1AreDoubledAtSea`). The boat holds only the hash of the subtree that would tell.
To refuse would stop every such logbook at sea, in atlases that never had such a build too. Nothing is overwritten, and `revert` takes the rows back.
