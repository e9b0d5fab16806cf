# A renamed haul and a concurrent move merge to a place that neither member meant

**Found by** the tests of the clients.

**How it showed.** The record showed the new name under the other's station, and stayed there once `resolve` had rejected the move.

**Cause.** A patch to a new event wrote no parent.

**Fix.** It writes the events above as they are, and a choice of one side takes that side's. See [the rule for moves](../moving-events.md).

**Test.** `TestARenamedEvent`.
