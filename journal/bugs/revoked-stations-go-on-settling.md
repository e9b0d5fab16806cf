# Two revoked stations went on settling

**Found by** the tests of `d98252e2`, in the part named *guards*.

**How it showed.** Two stations were revoked while down, and later switched on. They confirmed a hand-over that never reached the atlas, and gave a
boat a root from which it could not sync again.

**Cause.** A denial was a bare TLS alert, which only set a flag for `status`. Each took the other for its second disk.

**Fix.** A denial carries the signed revocation, and its receiver stops. A boat that has such a root leaves it by itself. See
[the design](../revocation.md).

**Test.** `TestRevoke_StopsAPairOfStations`, `TestRevoke_ABoatLeavesTheRootOfStationsThatDidNotKnow`.
