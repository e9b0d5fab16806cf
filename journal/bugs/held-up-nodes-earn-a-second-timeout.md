# A boat's read of lost data took two timeouts

**How it showed.** In the recorded runs that lose data (seeds 203 and 206), a boat's `query`, `checklist` or `merge` with `--timeout 3s` exited 3 after 5.7 s, and with `5s` after 9.7 s. The last nodes always came at seven eighths of the timeout.

**Cause.** A station sends nodes in order, and gives up on one that it can't get just before its boat would. It then sent those that it had had all along, which renewed the boat's timeout.

**Fix.** If nodes come after three quarters of the timeout in silence, and within a second the station gives up, the fetch ends there (`internal/exchange/holdup.go`).

**Test.** `TestNodesThatComeAsAStationGivesUpEarnNoSecondTimeout` in `internal/exchange`.

**Cost.** Such a read no longer has a second timeout in which the data may turn up.
