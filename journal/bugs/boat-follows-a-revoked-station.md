# A boat followed a revoked station, and was not stale

**Found by** the tests of `d98252e2`, in the part named *guards*.

**How it showed.** A serving boat kept giving an old value, with no `stale`, while two current stations were in reach.

**Cause.** The station answered casual calls from its own head, and each counted as a sync. One that is only cut off did the same.

**Fix.** A revoked station takes no call, and tells the caller why. One that is cut off says so in its result: the boat doesn't count that call, and
turns to another. See [the design](../revocation.md).

**Test.** `TestRevoke_StopsAPairOfStations`, `TestStale_BehindAStationThatIsCutOff`.
