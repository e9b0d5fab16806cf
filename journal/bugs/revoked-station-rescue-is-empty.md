# A revoked station's rescue was empty

**Found by** the tests of the operator's tools, at `8c1e1ecc`.

**How it showed.** A station settled its own commit during a split, and was then revoked. `pending --edits` printed nothing.

**Cause.** That of [the rescue after a restore](rescue-after-restore-omits-settled.md).

**Fix.** The same: see [the design](../rescue-without-a-call.md).

**Test.** `TestRescue_OfWhatSettledAtRevokedStations`.
