# One station that stayed down after a blackout stopped all hand-overs

Found by the test of power cuts and clocks.

**How it showed.** With seven of eight up, even `sync --no-wait` exited 3.

**Cause.** A call waited for its station to catch up before the upload, which needs no head.

**Fix.** A station that has only rebooted takes commits over, once it has heard half of the witnesses: see [the table of hand-overs](../one-gate.md#hand-overs). A `sync` that wants a root then exits 3, as the station can't tell that its head is the newest.

**Cost.** An unnoticed rollback of one disk, beside the one station that missed a revocation, lets that member hand over while all who know are down.

**Test.** `TestHandOver_GoesOnAfterABlackoutWithAStationDown`.
