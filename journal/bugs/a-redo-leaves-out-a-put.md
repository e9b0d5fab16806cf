# Undoing a member's commits and redoing them leaves out a put

**Found by** the laws of undoing, on 4,000 random histories.

**How it showed.** A record had two rows, one undone, and a concurrent delete. A put replaced all that. After the undo of the last
commits and its redo, the put's values were gone. In others a side of a conflict came or went.

**Cause.** An undo writes as little as it can, by many cases, and some missed. One took any later revert for a concurrent twin of
its target, and so only joined the two.

**Fix.** Only a revert that had not seen the target is its twin. And [an undo is tried out](../laws-of-undoing.md#an-undo-is-tried-out)
before it is written.

**Cost.** Where it falls back, the whole record is written, so a concurrent edit of any field is a conflict.

**Test.** `TestLaws_InTangledHistories`, and `TestLaws_InLongHistories`, which now has the laws of redoing too.
