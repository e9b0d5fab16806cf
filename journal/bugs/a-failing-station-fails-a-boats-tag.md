# One station that couldn't write failed a boat's `tag --share`

**Reproduction:** `a-failing-station-fails-a-boats-tag`.

**How it showed.** A healthy boat exited 1 with "file too large", though five healthy stations were in reach.

**Cause.** A boat turns to another station only for what is unreachable, and a station sent its failed save as a plain error.

**Fix.** A station gives boats and readers its own failures in the directory as unreachable (`orAskAnother`). That also covers `members` and the search for a name.
The claim that comes before a shared tag had the same fault, and a boat now takes that to another station too.

**Tests.** `TestABoatSharesATagPastAStationThatCannotSaveItsClaim`, and `TestABoatPassesOverAStationWhoseDiskFails` in `internal/directory`.

**Cost.** If every station fails so, the boat tries until its timeout and exits 3, with the last station's reason. A station of protocol 2 still sends the plain error for a tag.
