# A publisher whose clock is ahead publishes an embargoed data set, for good and without a warning

**Found by** the tests of power cuts and clocks.

**How it showed.** A publisher whose year was set wrongly published an embargoed data set.

**Cause.** `until` went by that one clock.

**Fix.** Another station's clock must agree, and the public log then says that the embargo has ended. With no other station,
the time of the rules' commit stands in, so the manager must edit or commit them on that day. See [failing
closed](../failing-closed.md).

**Test.** `TestAnEmbargoEndsByTwoClocks`.
