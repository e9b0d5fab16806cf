# The last two stations could both retire

Covers `last-two-stations-can-both-retire`.

**How it showed.** Both ran `retire` at once, and the roster was left without a station.

**Cause.** Each checked only its own roster.

**Fix.** A station retires only once another has said that it stays, and none says so while it is asking that itself (`station/leave.go`). The loser is told that it is the last.
Holders of the atlas key can still retire all stations between them, and such rosters exist. On those, the newest station stays until another joins, and its `retire` fails.
The oldest would often be one that was switched off long ago.

**Tests.** `TestOnlyOneOfTheLastTwoStationsRetires` and `TestARosterOnWhichAllHaveRetiredKeepsTheNewestStation`.

**Cost.** A new call between stations, `stay`. A peer of an earlier version finds no station on a roster on which all have retired.

## Attempts to break it

With a station saying that it stays even while it is leaving, `TestOnlyOneOfTheLastTwoStationsRetires` still passed, as the newest station then stays anyway.
`TestAStationThatIsLeavingDoesNotSayThatItStays` fails. With real processes, 3 of 4 and 23 of 25 stations retired at once, and nothing was lost.
