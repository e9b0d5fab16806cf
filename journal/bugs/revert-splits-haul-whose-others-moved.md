# A revert splits a haul between two cruises, if the haul's other records have moved since

**Found by** the tests of the fixes.

**How it shows.** A record is moved out of a haul, and the haul to another station. The revert of the first move puts the record back under the old station, and lists nothing.
Likewise a record that has joined a haul stays behind when that haul's move is reverted.

**Cause.** A revert restores a record that is as its target left it, without a look at others.

**Fix.** Once the revert is worked out, it reads the events to which it would bring records, and looks up the earlier state of those that have changed (`revert/moves.go`).
A move is not made if it gives an event a parent that it no longer has, while records that belong with it stay under another (`revert/splits.go`). A name proves nothing, as each station may have a haul 1.
So records belong together if they were at one place before the target, or are now at one that has none of its earlier records. Such a record is listed with `_splits_event`.
A patch's other fields are still undone.

**What is left.** A put, a row or a delete is undone even if that splits an event. They were first left whole, which was worse:
[deleted records stayed deleted](delete-stays-for-a-namesake-event.md), and [wrong counts stayed](barred-revert-keeps-other-fields.md).
Undoing one of two commands that [each moved a part of a haul](two-halves-of-a-move-never-revert.md) leaves the other's part where that put it.

| Other option | Why not |
|---|---|
| Move the records that have joined | An undo takes back only its own |
| Put the record where its event is now | A restore would write values that the record never had |

**Cost.** One query for the hauls, and one more for each level above that has no record left. No other peer is asked if the records aboard clear every move: at first one was, and a boat whose root had been collected could then revert no move.
One record that has joined keeps its whole event.
At sea the records aboard decide, unless commits have settled that the target had not seen. A record whose old event has none aboard then waits for port.
There a pending put or row counts as new if its earlier record is not aboard.
Commits that the reverting peer has not seen can still split an event, as any two concurrent moves can.

**Test.** `TestKnownBugAnUndoneDeleteSplitsAHaulThatHasMoved`, `TestRevert_KeepsEventsWhole`, `TestRevert_OfAMoveOnACollectedRoot`, `TestRevert_WaitsForAHaulThatMayHaveMovedAshore`. `TestRevertOfAMove_OfTwoHaulsLeavesARecordThatChangedBetweenThem` had asked for such a split, and now checks both records.

**Since then.** The guard is deleted, and [a split is found by reading](../splits-are-found-by-reading.md).
