# Reverting a rescue whose copies had been made again deleted another's record

**Found by** the attack on [rescues without a call](../rescue-without-a-call.md).

**How it showed.** The record was gone, with no conflict. Second copies had caused this.

**Cause.** The revert saw no record before the first copy, and the second had replaced the other member's values.

**Fix.** A revert leaves alone, and lists, a record with a later copy of its target that has seen more. Revert the later rescue for those.

**Test.** `TestRevert_OfACopyThatWasMadeAgainLeavesItsRecord`.
