# A revert left a record's new haul, and undid the events above it

**Found by** the tests of the clients.

**How it showed.** A record was moved to another haul, and a later patch gave the same `eventID` again. The revert of the move left that, and brought back the old station and cruise.

**Cause.** Such a patch is no move, and writes no events above. A revert kept an event for the sake of one above it, but not the other way round.

**Fix.** If any event that the target changed is to stay, all do, and are listed.

**Test.** `TestRevertOfAMove_LeavesAllAboveAnEventThatWasConfirmed`.
