# A record that has no parent event, and is moved into a haul, gets no station or cruise

**Found by** the tests of the fixes.

**How it showed.** `--event` of the new cruise missed it, with exit 0.

**Cause.** Such a patch was not taken for a move, to spare flat tables the search for the event's records.

**Fix.** It is a move. If nothing says where the event is, the record stays without a parent, and is never refused. So any patch of an `eventID` now asks a
station, and at sea waits up to three seconds.

**Test.** `TestARecordWithNoParentGetsThatOfItsNewEvent`.
