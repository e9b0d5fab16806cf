# A boat's revert of one record downloaded its cruise

**Found by** the tests of the fixes.

**How it showed.** Undoing the delete of a station's only record fetched 8.4 MB for a cruise of 150,000 records, and had fetched 4 kB.

**Cause.** [The fix that keeps an event whole](revert-splits-haul-whose-others-moved.md) read all the records of each event above one that was empty.

**Fix.** The reading ends once a record is known to stay at each place. A delete's revert reads no event.

**Test.** `TestRevert_OfOneRecordLeavesItsCruiseAshore`.
