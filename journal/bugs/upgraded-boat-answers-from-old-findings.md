# After an upgrade, a search that the old build had made missed records

**Found by** the operator's tools. It was never released.

**How it showed.** A boat of `30dd7ed6` had run `--species X --where …`. After the upgrade and a sync, the same search lacked the records
whose name has a soft hyphen, which `--scan` found.

**Cause.** A species came to match more, and the boat's notes of which leaves have a filter's matches were not dropped.

**Fix.** Folder 12 drops the findings of filters with a species. A kept one of those exits 3 at sea until the next sync.

**Test.** `TestRun_dropsOnlyTheFindingsOfSpeciesFromFolder11`.
