# A retired station went on building, so `retire` never ended on a busy fleet

**How it showed.** Two boats made several calls a second at five stations. `retire --timeout 30s` exited 3, and did so again when repeated, each time with a hundred or more segments still to hand on.
Nothing was lost. [The checker](promise-checker.md) had once seen `retire` exit 3 while roots kept settling.

**Cause.** A segment is built where its old version is, and until the custodians have copied that, this is its last builder. The sequencer didn't ask whether that one had retired.
So the station kept making segments that were on its disk alone, and `retire` rightly waited for each.

**Fix.** A station that is not on the sequencer's roster counts as suspected, which gives it no new segments (`sequencer/fleet.go`).

**Test.** `TestARetiredStationIsGivenNoMoreSegmentsToBuild` in `test/sim`. Under the same load as above, eight retirements in a row then took 1 to 11 s each, and every tagged root could be read afterwards.

**Cost.** Just after a retirement, a custodian may have to fetch a segment from that station before it builds. `retire` still needs one moment at which the others have every root and tag that it has heard of.
