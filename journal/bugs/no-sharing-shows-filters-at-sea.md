# A boat that does not share shows its filters at sea

**Found by** a test of boats and links.

**How it showed.** With no station in reach, a boat that served with `--no-sharing` sent its whole filter to a
neighbour.

**Cause.** The option only turned off the harbour. `viaStation` still fell back on the boats nearby.

**Fix.** Such a boat asks no other boat, since even a request for one node tells where that lies. The folder remembers
the option, for commands that run while it doesn't serve. The cost is that it reads a neighbour's commits only after a
swap. It still answers neighbours at sea, and a station that has lost a node may still pass a request on to the boats
that attend it.

**Test.** `TestABoatThatDoesNotShareAsksNoOtherAtSea`.
