# A station that was cut off refused a member whose join it had missed

Covers K88. **Found by** [the attacks on tokens](a-used-token-still-admits.md#a-station-that-is-cut-off).

**How it showed.** Its queries exited 3 there, if it had joined at a station that was new too, or with a build that gave no proof.

**Cause.** A proof had one signer, and was only ever given at the join.

**Fix.** A proof also has the word of the oldest other witness in reach. A member with an older proof, or none, or one whose signer has been revoked, gets a new one beside its next sync.

**Test.** `TestAStationThatMissedAJoin_AtAStationThatItDoesNotList`.

**Cost.** A join takes one more round trip between stations, or a second if a witness has just fallen silent. Each member's first sync after the upgrade fetches the roster once more.

## What is left
A member with no word of any station that this one lists sends just what the thief of its token would, so promises 15 and 27 can't both hold for it.
`TestKnownBugAStationThatMissedAnOlderBuildsJoinLetsThatMemberReadNothingByItself` shows that.
