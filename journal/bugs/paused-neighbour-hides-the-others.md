# A paused neighbour hides the others

**Found by** a test of the fixes to reads at sea.

**How it showed.** At sea, with the neighbour that was met last paused, each read of a healthy neighbour's commit exited 3.

**Cause.** `viaStation` asks boats one after another, with no limit for each, so a silent one uses up the timeout.

**Open.** No fix was tried. A limit for each boat must not cut off a large answer on a slow link, and the callers aren't safe for asking several at once.

**Test.** `TestKnownBugASilentNeighbourHidesTheOthers`.
