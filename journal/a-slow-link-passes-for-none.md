# Without a timeout, a slow link passes for none

This is still open.

**How it shows.** A boat needs over 2 s to reach a station, as on a link with a round trip of 0.9 s. Without `--timeout`, its `log`, `history`, `diff`, `conflicts` and `revert` go by what is aboard.
If they need more, they say that no station is in reach, and exit 3. With `--timeout`, the search has that long.

**Cause.** These commands must answer at sea, so they first look for a station, and give up after `probeTimeout`. Until then a slow link and a silent one look the same.

**No fix was tried.** A longer limit would make these commands wait that much longer at sea, and only move the bound.

**Test.** `TestKnownBugWithoutATimeoutASlowLinkPassesForNone`, for `history`. The others share its search, `offlineIfAtSea`.
