# An emptied station said that there are no rules

**Found by** clients.

**How it showed.** `rules` exited 0 with none, on a station that had not caught up.

**Cause.** `Rules` did not wait for the head.

**Fix.** It waits, as other reads do.

**Test.** `TestRules_waitForAStationToCatchUp`.
