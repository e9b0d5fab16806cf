# A query with two filters failed at a root that the boat had merged

**Reproduction:** `merged-root-cannot-be-queried`.

**How it showed.** It exited 3 with "could not plan the query in time", with every station up.

**Cause.** The planner asked a station for an estimate at a top tree that only the boat had.

**Fix.** At a root that this peer merged, or the base of a head with several, it estimates from the nodes aboard.

**Tests.** `TestAQueryAtARootMergedAboardNeedsNoEstimate` in `internal/atlas`.

**Cost.** That estimate counts a missing subtree whole, so the plan may be worse.
