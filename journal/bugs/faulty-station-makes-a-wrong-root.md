# One faulty station published a wrong root, or one that nobody could read

**Found by** the checker's broken builds, and by [attempts to break the store](breaking-the-store.md).

**How it showed.** A station that altered an entry after its sums were taken gave a root with false records, and `sync` exited 0. One that got a hash wrong gave a root of which a part could never be read:
no replay came to that hash.

**Cause.** Each segment, each run's sorted edits and each top tree were made by one machine.

**Fix.** [A second station confirms each](../second-opinions.md) before the root exists.

**Tests.** `TestFaultyStation` in `tools/checker` runs real processes. One has a build that goes wrong as it sorts, merges, builds, hashes or assembles. Small and large calls must give the right root,
or none if there are only two stations. `TestAgreed` has the stations that fail, stand still or differ, and `TestAStationsFalseRowsMakeNoRoot` one that serves other edits than its run has.

**Tests that changed.** Those of replays and copies need segments that are on one disk, and failed in their set-up, as the second station now keeps its own. They call `Fleet.BuildOnce` first,
after which stations have no room to confirm a job. Their loads, faults and demands are as they were.
