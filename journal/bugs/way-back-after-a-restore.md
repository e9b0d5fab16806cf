# After a restore, revoking a lost station made a boat's head shrink

**Found by** the tests of the fixes to restores. It came with [the way back](../revocation.md) from a revoked station's root, and was in no release.

**How it showed.** Two of three stations were restored, and the third was revoked. A boat that had last called there left its root, and copied its commits onto an older one.
It lost sight of another boat's settled record until that boat called, and its own settled deletes then became conflicts.

**Cause.** The boat asked only whether the station of its last call is revoked by now.

**Fix.** It also notes its last fresh root, and leaves its base only for a root that holds that one. Most witnesses had it, so stations that lack it have lost data, which other boats may bring back.
To ask only whether the last call was fresh would miss a station that was cut off just before the loss.

A root that was never fresh, and whose station is revoked, is still left, also if the boat got it before the revocation.

**Cost.** One note for each fresh sync.

**Test.** `TestRevoke_OfAStationThatARestoreLacksMovesNoHead`.
