# A revoked boat wrote through a station that had missed it

Covers `revoked-boat-writes-through-old-disk`.

**How it showed.** A revoked boat called at a station that was back with an old disk, and cut off. The call failed, but its commit was settled when the link returned.

**Cause.** The station took calls under the roster on its disk. And a run entered its inbox even if no second station took it.

**Fix.** A station takes no call until it has [caught up](station-answers-before-catching-up.md). A run enters the inbox only once a second station has it, which also covers
a station with a current disk that was down during the revocation. Two stations that have both missed it still confirm the call, and what is confirmed must settle.

**Test.** `TestARevokedBoatCannotWriteThroughAStationThatMissedIt`.

**Cost.** A hand-over waits for one more small fsync. Commits of a call that failed are no longer settled unless the boat calls again.

## Stations that missed it

| What was left | Fix | Test |
|---|---|---|
| `revoke` exited 0 once one other station knew, and two that didn't took the boat's commits | It exits 0 only once at most one lacks it. Otherwise it exits 3, and names them | `TestRevokeFailsWhileTwoStationsCouldTakeTheMembersCommits` |
| That one could get its second copy from a station that knew, in the moment before they compared rosters | A relay names the caller, and the receiver checks it | `TestAStationTakesNoCopyOfWhatARevokedBoatHandsOverElsewhere` in `internal/attack` |
| A station that had lost the revocation with its disk let the boat read at a named root | One that [sees that its disk is old or empty](admitted-false-fresh.md#a-retired-minority) serves boats and readers nothing but the roster until it has caught up | `TestAStationThatHasLostARevocationWithItsDiskLetsNoBoatRead` |

**Cost.** With two stations down, `revoke` waits for its timeout and exits 3, although it holds at all the others. Honest boats can't read from a restored station either, until it has caught up. `relay` has a new field.

### Attempts to break it

`revoke` doesn't count retired stations. One that was started again took the revoked boat's commit, with its second copy at the one station that had missed the revocation, and the commit settled.
A retired station now takes the rosters of two others, or of the only one, before it takes a boat's commits (`TestARevokedBoatCannotWriteThroughARetiredStationAndOneThatMissedIt`).
That costs such a call a round trip, and it must go to another station if those are out of reach.

With real processes, `revoke` exited 0 with one of five stations paused, and 3 with two away. Beside a restored station that could not catch up, boats' queries went to the others, some 3 s late.

## Still open

A station that was away during the revocation, and can reach nobody who knows of it, lets the boat read (`TestKnownBugAStationThatMissedARevocationLetsThatBoatRead`). Its disk is not old,
and it sees just what it would if nobody were revoked. A root must then be fetchable from it, as from any peer that is up and holds it, whether or not it has rebooted.
