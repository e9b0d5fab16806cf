# A revert took a later move to another haul for a rename, and overwrote its station

**Found by** the tests of the fixes.

**Cause.** [The fix for renames](rename-blocks-revert-of-move.md) asked only the records aboard at sea. And it took any haul that the target had edited for the record's own.

**Fix.** If the event's records can't be read, the record waits for port. A rename must also have given all of them their event since the target.

**Cost.** At sea such a revert needs the data set or the event to be kept.

**Test.** `TestRevertOfAMove_WaitsForAHaulThatIsNotAboard`, `TestRevertOfAMove_OfTwoHaulsLeavesARecordThatChangedBetweenThem`
