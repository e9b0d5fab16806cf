# A record that was moved to its own cruise put that cruise under itself

**Found by** the tests of the fixes.

**Cause.** The record was under that event before and after, so it was asked what is above it, and gave its old parent.

**Fix.** A record that changes its event speaks only for the events that were above it.

**Test.** `TestAMovedRecordTakesTheEventsAboveItsNewPlace`
