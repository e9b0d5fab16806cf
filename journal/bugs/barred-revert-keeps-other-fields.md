# The revert of an import left its wrong counts, to keep a station whole

**Found by** the tests of the fixes.

**How it showed.** A corrected import changed counts and the cruise, and the station then gained a record. The revert listed the counts, and left them.

**Cause.** [The fix that keeps an event whole](revert-splits-haul-whose-others-moved.md) left a put or a row whole, as its stamp stands for all of its fields.

**Fix.** Only a patch's move is ever left. A put or a row is undone whole, as before that fix, and can split an event again.

**Test.** `TestRevert_IsWholeThoughTheHaulHasMoved`.
