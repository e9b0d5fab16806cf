# A revoked boat settled commits at a retired site

Found by the test of the shore.

**How it showed.** A site of two was retired out of reach. `revoke` exited 0, the boat called there, and its commit settled when the link came back.

**Cause.** `revoke` counted only the active stations.

**Fix.** It also counts those that have not said that they know of their retirement, and exits 3: see [the table of hand-overs](../one-gate.md#hand-overs). The commits can still settle then, as at any two stations that have missed a revocation.

**Cost.** Stations that were retired as lost must be revoked too, or `revoke` exits 3 once there are two.

**Test.** `TestRevoke_CountsStationsThatWereRetiredOutOfReach`.
