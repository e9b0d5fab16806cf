# A station that missed the upgrade locked a boat out

Found by the test of the operator's tools.

**How it showed.** The boat knew two stations of four, and one of those two still ran a build without warrants. It could list neither newcomer.

**Cause.** It had one voucher, and two current stations.

**Fix.** While a witness has no warrant, a station with [the atlas key vouches](../one-gate.md#warrants) for all. If no station has the key, the error says to upgrade or retire the one that was missed.

**Cost.** One more statement in the roster.

**Test.** `TestEnlist_MakesUpForAStationThatHasMissedTheUpgradeToWarrants`.
