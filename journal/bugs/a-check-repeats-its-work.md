# A check that loses its station repeats its work

**Found by** [the work on timeouts](../one-clock.md#what-was-weighed).

**How it showed.** `verify --ashore` ends late by the time that it reads the same segments again.

**Cause.** The findings are gathered by the station that leads, and are lost with it.

**Still open,** and no fix was built. If repeated work ran the clock, a long and sound check would exit 3. To avoid that
work, the caller would have to be sent all findings and sums, and the next station would have to believe them.
That needs new messages, and so a new version of the protocol.

**Test.** `TestKnownBugWorkThatACheckRepeatsDoesNotSpendItsTimeout`.
