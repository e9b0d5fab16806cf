# `--event` misses records by their higher events, if an early build imported them

**Found by** the tester of clients.

**How it showed.** Folder version 5 imported a haul under a station under a cruise. `--event` with the cruise lacks the haul's records.

**Cause.** That import stored each record's event and its parent, and nothing else of the table of events.

**Still open.** Two tables that put the station under different cruises leave the very same bytes, so no reading or migration can be right for both.
[The options](../short-answers.md#events-of-older-imports) were weighed again. To follow the links that other records show would pass the test, as its station has a record of its own. Most
stations have none, so real answers would stay short. It would also widen right ones: where every cruise has a station "1", `delete --event` would reach the hauls of them all.

**Test.** `TestKnownBugAHigherEventMissesOlderImports`.
