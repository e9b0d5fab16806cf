# A file that renumbers hauls moves their records to other stations and cruises

**Found by** the tests of the clients.

**How it showed.** H1 and H2 were made H2 and H3. The first took the station that the second had, against its own cell, and was deleted with that cruise.

**Cause.** An event's station was read at the parent root, from records that the same commit takes out of it. Cells that didn't differ were never seen.

**Fix.** Only records that stay in an event speak for it. A file that is no export gives the events that it has. See [the rule for moves](../moving-events.md).

**Test.** `TestUpdateOfEvents/renumbered` and `TestMovesOfOneCommit`.
