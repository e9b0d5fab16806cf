# After a haul is renamed, the revert of its move to another station undoes nothing

**Found by** the tests of the fixes.

**How it showed.** The revert listed the station and the cruise as written since, though nobody had given them. The other way round, the revert of a move to
another haul, whose station had been changed since, put the record in its old haul under that station.

**Cause.** A rename [writes the events above](../moving-events.md) as they are. And a revert took the three fields one by one.

**Fix.** A revert leaves an event if one above it, which it had changed too, must stay. The first case is open. In a record, a rename looks just like a move to
another haul of the wrong station, which the revert would tear from that haul. To write no parent brings back [a silent wrong
merge](renamed-haul-merges-into-other-cruise.md), and this is at least listed. A revert could ask the haul's other records, which was not tried.

**Test.** `TestRevertOfAMove_LeavesAnEventUnderItsParent` and `TestKnownBugARenameBlocksTheRevertOfAMove`.
