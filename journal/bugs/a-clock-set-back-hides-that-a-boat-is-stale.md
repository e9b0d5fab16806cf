# A clock that was set back hid that a boat is stale

**Found by** power cuts and clocks.

**How it showed.** A serving boat at sea, whose last sync lay in its future, never called an answer stale.

**Cause.** A negative age passed for a small one.

**Fix.** The age counts either way.

**Test.** `TestABoatWhoseClockIsSetBackIsStaleAtSea`.
