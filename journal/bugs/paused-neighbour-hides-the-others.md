# A paused neighbour hides the others

**Found by** a test of the fixes to reads at sea.

**How it showed.** At sea, with the neighbour that was met last paused, each read of a healthy neighbour's commit exited 3.

**Cause.** `viaStation` asks boats one after another, with no limit for each, so a silent one uses up the timeout.

**Fix.** While there is another to ask, a boat that sends no more than pings for 1.5 s, or a quarter of the timeout, is passed
over. It is then asked last, and has twice as long each time until it answers, up to that quarter. So a large answer on a slow link is not cut off,
and a boat that thinks for long still gets through. To ask all at once was rejected, as the callers aren't safe for that, and
each node would come several times.

**Cost.** The first read after a neighbour hangs takes that much longer. With two neighbours or more, one that needs longer to
begin its answer is asked twice.

The doubling first had no such bound. A trial found that one outage of the Wi-Fi then left a paused neighbour the whole timeout again.

**Tests.** `TestNeighboursCommit_IsReadPastASilentNeighbour`, `TestANeighbourThatWasOftenSilentStillLeavesOthersTheirTurn`.
