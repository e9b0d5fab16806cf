# A retired station went on building, so `retire` never ended on a busy fleet

**How it showed.** Two boats made several calls a second at five stations. `retire --timeout 30s` exited 3, and did so again when repeated, each time with a hundred or more segments still to hand on.
Nothing was lost. [The checker](promise-checker.md) had once seen `retire` exit 3 while roots kept settling.

**Cause.** A segment is built where its old version is, and until the custodians have copied that, this is its last builder. The sequencer didn't ask whether that one had retired.
So the station kept making segments that were on its disk alone, and `retire` rightly waited for each.

**Fix.** A station that is not on the sequencer's roster counts as suspected, which gives it no new segments (`sequencer/fleet.go`).

**Test.** `TestARetiredStationIsGivenNoMoreSegmentsToBuild` in `test/sim`. Under the same load as above, eight retirements in a row then took 1 to 11 s each, and every tagged root could be read afterwards.

**Cost.** Just after a retirement, a custodian may have to fetch a segment from that station before it builds.

## New roots, and many runs, held it up too
**How it showed.** With three boats calling without a pause at seven stations, `retire --timeout 5s` exited 3 for 1 to 20 "copies of its roots", or for "1 of its runs". One pass over 1,000 runs took 3 s, and was no progress.

**Cause.** The newest roots have always reached some stations and not others, and each pass counted those. It also wanted the station's two heads to be equal just then.

**Fix.** Once the station has no commits in its inbox and no epoch of its own, a root that comes later is another's to spread: it is enough that one remaining station retains it. All earlier ones must be on all, as before.
The one head need only hold the other. Each 256 runs that are found with their custodians are progress. Those are asked after again only once nothing else is left, so the last pass still checks everything.

**Tests.** `TestAStationRetiresWhileRootsKeepComing`, and `TestHandingOnManyRunsIsProgressButAskingAgainIsNot` in `custody`. Sixteen retirements under that load then took 1 to 5 s each.

**Cost.** `retire` may exit 0 while a root that others settled during it has yet to reach every station. `all_copies` still waits for that.
