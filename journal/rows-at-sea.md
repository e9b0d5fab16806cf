# Rows at sea: one root has one answer, and no timer decides

## The problem
A boat imports a row without its record, and may then patch or delete it. [Such an edit has a scope](exact-edits.md), so that it destroys nothing unseen.
After a delete of a *corrected* row, the unseen record decides: if anyone had patched it, that live mark stands, and the row shows, with a `_deleted` conflict.
Commits and queries each asked a station for a second, and then did without. So a pause of 1.6 s changed what a delete meant, and one of 2.5 s what a query gave.

Three things must hold together: the delete works at sea, kept areas can be queried afterwards, and their answers are those of the settled root.
So whatever the unseen record is, the result must not lie in a kept area.

## The design
| | Rule |
|---|---|
| A commit | Asks no station. If the record is aboard it edits all of it. Otherwise it edits the row and, if that is a corrected one, whatever this folder's last 64 writers wrote (scope flag `08`). An update in bulk leaves those, as a conflict |
| A corrected row in a kept area | Its delete displaces it for good (scope flag `04`). If another's edit keeps the record alive, that shows no field of the row, and all are listed as conflicts. A revert of the delete brings them back |
| A query | Applies the pending edits to no record. If the row is undone and has removed nothing, the base shows as it did. If it is deleted, the query needs the base only if the row would match. In any other doubt it needs the base |
| A swap, or a commit on an older root | Counts such a row among the records that must be aboard if a kept query would match it |
| A correction of a row of the same voyage | Is no corrected row. The first import listed no writer, so the base has nothing that the second removes |
| A revert | Treats a row that has removed nothing as a record of its own, and scopes its restore to it |
| `diff` at sea | Shows the delete, and says that it is only a part |

Both flags are new, and earlier builds refuse them, so no stored commit changes its meaning. Each only removes or hides further, by the edit and the source alone,
so roots converge. The random tests of `record`, `settle` and `atlas` now draw both.

## Options that were rejected
| Option | Why not |
|---|---|
| Wait for the whole timeout | Every such edit at sea would hang, and the timeout would still decide |
| Delete a corrected row's record whole | It hides a colleague's patch, or another member's record, with no conflict |
| Every query needs every deleted row's record | One delete would stop all queries until port |
| Always leave the row undone | The colleague's patch is left as a record by itself, and may still match a query |
| Always hide the row | A record that someone else has edited would be empty far more often. Only a correction that *moves* a row into a kept area needs it |
| A record that is deleted and in conflict | The cleanest for users, but a new kind of state for every reader, index and summary |

## Wrong guesses
- **That an import which lists a settled writer has a settled row.** Writers are listed whole, so a row that was imported and corrected on one voyage passed for one.
- **That a withdraw always cancels its import.** Beside a record with no stamp, which the import had not seen, the undone row counts. `TestRandomHistories` of `atlas` found that, once it drew other edits.
- **That an update in bulk may replace its author's own hidden values too.** It must end no conflict that it hasn't shown. The oracle's seed 4194 said so.

## What it costs
- A patch or delete of a corrected row that is not aboard has 12 more bytes for each of the folder's settled writers, before compression. The head's note has those writers too.
- At sea, a query outside the kept areas exits 3 if a deleted corrected row would match it, even if its leaves are cached.
- In port, such an edit conflicts with a *colleague's* earlier patch, unless the record was read first. It used to replace that if the station was quick.
- If one boat deletes a new row and another patches it, each carries the other's commits until port, as after a withdraw.

## What is left
- A folder knows its writers from folder version 9 on, and the last two before. A patch by an older one, or from another folder, is a listed conflict, as a colleague's is.
- A query takes an undone row to leave the base as it showed. That can be wrong, until the sync, if the base's record under that id has no value at all, or is itself an edit of an undone row.
  In the second case the row's own patches count with that other row. Having the delete of a patched row displace it was built, and mends that. It was dropped: a colleague's
  edit of such a row, which is far likelier, would be left without the row's fields. A patch would have to name its row, which no stored source can.
  A second attempt wrote that delete as a restore, which gives the patched values the row's origin and stamp, so that they lie idle with it. It mends the bug,
  and passes the usual seeds of `test/oracle` and `test/editcheck`. But a colleague's edit has not seen the values that are written again. A boat imports `x=1 y=1`, patches `y=2`, swaps and deletes the row,
  while the other patches `x=3 y=3`. Both fields were then in conflict with the values that had been corrected. That is likelier than the bug, so this was dropped too.
  Nor can the query alone mend it at sea: a patch of the position would carry the unseen record into a kept area. [A patch now names its row](rows-that-hide.md).

## Tests that were changed
`test/editcheck` now lets a patch or delete of a corrected row replace its own author's values, and a delete also those that were in the record when its author last edited that.
`TestRevertAtSea` and one of the oracle's sequences asserted that the undo of a new row's edit waits for port.
