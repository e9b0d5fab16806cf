# A deleted haul did not come back once its neighbour had moved to a namesake

**Found by** the tests of the fixes.

**How it showed.** A haul of station S1 was deleted, and another moved to S1 of the next cruise. The revert of the delete listed `_splits_event`, and brought nothing back.

**Cause.** [The fix that keeps an event whole](revert-splits-haul-whose-others-moved.md) took any new parent for a move of the event, though the namesake had been there all along.

**Fix.** A deleted record always comes back. For patches, a record that has joined an older namesake doesn't count as a move of its event.

**Test.** `TestRevert_KeepsEventsWhole`, `TestRevert_IsWholeThoughTheHaulHasMoved`.
