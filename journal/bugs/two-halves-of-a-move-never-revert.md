# Two members' moves of one haul could not be reverted in any order

**Found by** the tests of the fixes.

**How it showed.** Each moved a part of the haul to the same station. Each revert listed `_splits_event`, because of the other.

**Cause.** [The fix that keeps an event whole](revert-splits-haul-whose-others-moved.md) counted each commit as later than the other.

**Fix.** Separate commands that each give a part of an event a new parent don't bar each other.

**Test.** `TestRevert_OfConcurrentMovesOfOneHaul`.
