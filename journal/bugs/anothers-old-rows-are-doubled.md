# Rows that another member had imported with folder version 1 were doubled

**Found by** the reading of the known issues.

**How it showed.** Those builds made some ids of the event's date, where later ones take the row's. The same file, imported by another member today, added each such row again.

**Cause.** The import looked for the old id only among its own member's imports.

**Fix.** It reads the record under the old id too, and refuses the file if that may be the row. To refuse for any live record there would be wrong, as a like row of that event with no date of its own has that id today.
So the record must have no import's stamp, and must have the row's year, month and day, or any of those and an edit since. It costs one more read for each new row that has two ids.

**Test.** `TestOldID_OfAnotherMembersImport`.

## At sea
With that record out of reach, the rows were still added: the boat holds only the hash of the subtree that would tell, and nothing aboard shows whether an atlas ever had such a build.
The first import of such a file now exits 3 (`TestOldID_OutOfReach`). That takes `--id-columns` with a date, a table of events, and rows with a day of their own that differs from their event's.
It costs such a logbook `--corrects` once: a file of which this member has imported any row passes.
