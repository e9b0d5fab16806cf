# The way back dropped another boat's commits

**Found by** the attack on [the fixes to revoking](../revocation.md), which had caused it.

**How it showed.** A boat handed a sunken boat's commit to two revoked stations. When it later left their root, that commit was nowhere: not settled, pending, carried or set aside.

**Cause.** The way back took the file of a rescue, which has only the member's own commits of a lost base.

**Fix.** It copies every commit aboard that only the lost base has, unless its author is revoked. Carrying the original would not do: its parent may be a root that can never settle.

**Test.** `TestRevoke_ABoatLeavesTheRootOfStationsThatDidNotKnow`.
