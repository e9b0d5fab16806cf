# A boat's `history` waited for a station that froze

**Found by** [trying the index of ids afresh](the-index-of-ids-tried-afresh.md).

**How it showed.** With a timeout of 10 s or less it exited 3, though other stations answered.

**Cause.** The station spoke only when its work moved, so silence meant nothing, and only the link's 10 s ended it.

**Fix.** It speaks four times a second. The boat leaves it after a quarter of the timeout, from 1 to 3 s, and is twice
as patient with the next. Other data from that station counts as hearing it, for the sake of thin links.

**Test.** `TestABoatsHistoryPassesOverAStationThatFallsSilent`.
