# A revoked boat went on writing through a boat in port

**Found by** the tests of `d98252e2`, in the part named *recorder*.

**How it showed.** A serving boat was revoked, and then deleted a record. That settled with a neighbour's next put.

**Cause.** A refused boat took itself to be at sea, and swapped. The neighbour went by its old roster, although it was connected to a station.

**Fix.** A boat that has been shown its revocation stops, and one in reach of a station asks it before each swap. See [the design](../revocation.md).

**Test.** `TestRevoke_StopsABoatThatLearnsOfIt`, `TestRevoke_ReachesABoatInPortBeforeItSwaps`.
