# The last copy on a silent boat whose link has broken

**Found by** [breaking the aged boat](breaking-the-aged-boat.md).

**How it showed.** A read that needs that copy exits 3 until the boat's next command.

**Cause.** A manual boat with nothing pending is promised to send nothing, and is behind NAT.

**No fix is possible** within that promise. A link that broke without a reset looks to the boat like a sound idle one,
so it must send in both cases or in neither. The station can't reach it until it does.

**Test.** `TestKnownBugAManualBoatWhoseLinkHasBrokenIsNotAskedForALastCopy`.
