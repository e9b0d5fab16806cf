# A record that was moved to a top event stayed under its old cruise

**Found by** the tests of the fixes.

**How it showed.** `patch whale eventID=C2` left the parent C1. Later moves to C2 believed that record, and were deleted with C1.

**Cause.** That nothing is above an event was heeded only in a change of `parentEventID`.

**Fix.** The record loses its parent if the new event has none, and has events under it or names its data set. Otherwise it may be a haul of the same member's other survey, and the move is refused until the parent is given or unset.

**Test.** `TestAMovedRecordTakesTheEventsAboveItsNewPlace`
