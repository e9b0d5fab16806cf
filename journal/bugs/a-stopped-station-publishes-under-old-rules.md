# A station that missed new rules publishes an embargoed data set, with no warning

**Found by** the tests of publishing.

**How it showed.** `publish` in a stopped station's folder let out a data set that newer rules withheld.

**Cause.** A station's own head was taken for the newest.

**Fix.** `publish` starts only from a root that the witnesses call fresh, and exits 3 without one. So it can't run while the
shore is split. A station asks another. The only one publishes nothing while it may have been restored. See [failing
closed](../failing-closed.md).

**Test.** `TestAStationThatWasStoppedAsksForTheRules`.
