# A revoked member is served where the revocation has not arrived

Covers K58 and K59. **Found by** [the tests of old disks](revoked-boat-writes-through-old-disk.md#still-open), and a reading of the threat model.

## Fixed: a station that has just come back
**How it showed.** A station was down during a revocation. The revoked boat called as it started, and was served, though stations that knew were in reach.

**Cause.** The news came only with the next comparison of rosters.

**Fix.** A station already asks the witnesses about each token once after it starts. Their answer now has the signed revocation, and the gate looks at the roster again.
That adds no round trip.

**Test.** `TestRevoke_HoldsAtAStationThatHasJustComeBack`.

## No fix: a peer that can reach nobody who knows
Take two runs that differ only in that, in one, a member is revoked while peer P is cut off from all who hear of it. P's disk, and every message that it gets, are the same in both, as the member need not
pass on its own revocation. So P does the same in both. In one it must serve the member (promises 1 and 15). So it serves it in the other.

That holds for a station that lets a boat read, for a boat at sea, and for a station that takes a revoked station's word on a tag.
The only way out is for membership to expire, so that P refuses both. Boats are away for weeks with clocks that may be anything, so an expiry short enough to matter would shut out honest ones.

A boat that then builds on the revoked member's commits has confirmed work that can't settle without them. Nothing signed shows whether it knew, so they settle (promise 102), and `sync` names them.

`TestKnownBugAStationThatMissedARevocationLetsThatBoatRead` and `TestKnownBugABoatAtSeaServesAMemberThatWasRevokedSince` show the limit.
