# A station that had lost its roster denied tags and members

**How it showed.** A station's `roster` was lost, and its machine rebooted. Before it served again, a query at a shared tag that it had missed exited 2, and `members` listed too few with exit 0.

**Cause.** The directory asked most of the witnesses on the roster, which were none, or only that station.

**Fix.** No question to the witnesses succeeds while the roster is known to lack stations (`Book.Lacks`). Those commands exit 3.

**Test.** `TestAStationThatHasLostItsRosterDoesNotSayThatThereIsNoSuchTagOrMember` in `internal/directory`.

**Cost.** None.

## Attempts to break it
Its test fails without the fix. A founder that is [restored beside its old folder](restored-founder-believes-it-is-alone.md#beside-its-old-folder) is now in the same state. With real processes it caught up once it served.
