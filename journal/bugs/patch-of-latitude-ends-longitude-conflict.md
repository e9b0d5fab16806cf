# A patch of the latitude ended a conflict in the longitude

**Found by** the tests of the clients.

**How it showed.** With longitudes 4 and -3 in conflict, `patch r decimalLatitude=55.1` left only the one that was shown.

**Cause.** The patch is completed with the shown longitude, which then replaced both.

**Fix.** A field that is added to a patch spares its unshown values, by [the rule](../only-a-choice.md). The other position stays whole.

**Test.** `TestPatchOfOneCoordinateLeavesTheOtherInConflict`.
