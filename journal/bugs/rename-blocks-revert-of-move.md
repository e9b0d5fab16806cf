# After a haul is renamed, the revert of its move to another station undid nothing

**Found by** the tests of the fixes.

**How it showed.** The revert listed the station and the cruise as written since, though nobody had given them. The other way round, the revert of a move to
another haul, whose station had been changed since, put the record in its old haul under that station.

**Cause.** A rename [writes the events above](../moving-events.md) as they are. And a revert took the three fields one by one.

**Fix.** A revert leaves an event if one above it, which it had changed too, must stay. In a record, a rename looks just like a move to
another haul of the wrong station. So the revert asks for the new event's records under that station. If its target has edited them all, the whole haul goes back (`revert/renamed.go`).
At sea it [waits for port](revert-at-sea-takes-a-move-for-a-rename.md) unless they are all aboard. A sheet likewise takes no rename for a rival of its own earlier import.

| Other option | Why not |
|---|---|
| A rename writes no parent | It brings back [a silent wrong merge](renamed-haul-merges-into-other-cruise.md) |
| A patch spares the parent's old value, to say whether its author gave one | Built for the given parent. Any scope makes the edits of plain `pending` uncommittable, and existing commits lack it |

**Cost.** One query for each batch that has such records. A patch that gives a new name and the same parent is a rename too. A haul that has gained records since stays, and is listed.

**Test.** `TestRevertOfAMove_AfterAChangeOfEvent`, `TestRevertOfAMove_OfARenamedHaulAtSea` and `TestRevertOfAMove_LeavesAnEventUnderItsParent`.
