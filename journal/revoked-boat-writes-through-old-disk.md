# A revoked boat wrote through a station that had missed it

Covers `revoked-boat-writes-through-old-disk`.

**How it showed.** A revoked boat called at a station that was back with an old disk, and cut off. The call failed, but its commit was settled when the link returned.

**Cause.** The station took calls under the roster on its disk. And a run entered its inbox even if no second station took it.

**Fix.** A station takes no call until it has [caught up](station-answers-before-catching-up.md). A run enters the inbox only once a second station has it, which also covers
a station with a current disk that was down during the revocation. Two stations that have both missed it still confirm the call, and what is confirmed must settle.

**Test.** `TestARevokedBoatCannotWriteThroughAStationThatMissedIt`.

**Cost.** A hand-over waits for one more small fsync. Commits of a call that failed are no longer settled unless the boat calls again.

## Still open

`TestKnownBugStationsThatMissedARevocationServeThatBoat` shows two cases. In both, the stations can reach nobody who knows of the revocation.

- Two stations take the boat's commit. They see what a harbour sees that is cut off while nobody is revoked, and that must go on working.
- A station that has not caught up lets the boat read at a named root. Refusing would stop every boat's queries whenever a power cut leaves one station down,
  and a station with a current disk would still serve that boat.
