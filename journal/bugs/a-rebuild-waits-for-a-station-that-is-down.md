# A rebuild waited 15 minutes for a station that was down

**How it showed.** A segment that no short replay could make stayed lost for a quarter of an hour while any station was down, although its commits were in reach.

**Cause.** A rebuild is costly, and the missing station might have had the segment.

**Fix.** A station that is down gets 20 s, and one that seems up but doesn't say gets a minute. A fleet of 100 or more adds a minute to both. As a rebuild may take hours,
it asks again every 20 s, and stops if the segments have turned up.

**Tests.** `TestWhatIsLostIsMadeAgainWhileAStationIsDown`, and `TestARebuildStopsOnlyIfWhatIsLostTurnsUp` in `custody`.

**Cost.** An outage of a few minutes can now start a rebuild, or a replay from the first commit, that waiting would have saved. Such a replay is not stopped.

## New segments stayed on one disk while two custodians were down
While only one custodian of a segment is up, the first stand-in that is up now copies its new versions too (`mustCopy`). It keeps them, like any surplus, until all three custodians have theirs.
The test is `TestNewSegmentsGetASecondCopyWhileTwoOfTheirCustodiansAreDown`.

**Cost.** The stand-in fetches each such segment whole, the first time. Only the copier does this, and no repair pass checks it, so a version gets no second copy if it came before the stand-in knew of the outage, or without the name of its builder. If that is lost, it is replayed once a custodian is back.

## Attempts to break it
Of seven stations with 60 roots, two custodians of one segment were stopped and the third emptied, while a boat made small calls for a minute with a timeout of 5 s. There was one rebuild, and 6 of 15 calls failed.
With the old wait there was none, and 8 of 13 failed. The stores grew alike. A large fleet or a long history was not tried.

With two of seven down, the others collected twice at the shortest retention. Every new segment was on two disks or more, before and after.

Fleets of 10 and of 29 had three to twelve stations down for up to 40 s, one of them emptied, and fleets of 5, 7 and 27 were split for up to a minute, all under load. No rebuild began, and every tagged root was right afterwards.
With four of six disks emptied, three times, `all_copies` came back within 50 s, after two rebuilds in all.
