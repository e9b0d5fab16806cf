# A revoked boat wrote through a station that had missed it

Covers `revoked-boat-writes-through-old-disk`.

**How it showed.** A revoked boat called at a station that was back with an old disk, and cut off. The call failed, but its commit was settled when the link returned.

**Cause.** The station took calls under the roster on its disk. And a run entered its inbox even if no second station took it.

**Fix.** A station takes no call until it has [caught up](station-answers-before-catching-up.md). A run enters the inbox only once a second station has it, which also covers
a station with a current disk that was down during the revocation. Two stations that have both missed it still confirm the call, and what is confirmed must settle.

**Test.** `TestARevokedBoatCannotWriteThroughAStationThatMissedIt`.

**Cost.** A hand-over waits for one more small fsync. Commits of a call that failed are no longer settled unless the boat calls again.
