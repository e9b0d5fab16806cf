# Collection, hand-back and repair

**The problem.** Old trees are most of a station's disk: 500 corrections of random records upload 14 kB and add about
2.8 MB over three copies. They have to go, while rounds build on them. A round reuses the subtrees of its base unread,
a station drops its copy because another says that it has one, and no station knows by itself which roots matter.

## Decisions

**A mark is a root of the collection.** The first version kept what known roots reach, plus ten minutes of grace. That
is wrong for a segment built for a root that its custodian hasn't heard of yet, once a round or a partition outlasts the
grace; and it makes ten minutes the least retention. Now all of every marked segment is kept, and the question becomes
when to take a mark away. `internal/station/custody/marks.go` has the four rules.

**Ask how long work has been under way; don't guess.** Whatever puts chunks before it names them runs as `DB.Work`.
Before a station collects it asks the others for their oldest work, their heads, their unpublished tips and the roots
that they need, and moves its cut-off back by that much. A lock against rounds was the alternative: a builder's stream
lasts a whole round, so under load either rounds or collection would starve. Only a station that is silent gets the ten minutes.

**Retention starts when a root stops being the head.** Counted from its making, a root that was the head through a quiet
month would go the moment that it was replaced, under the queries that were reading it.

**Tags are claims on a majority of the witnesses,** and nothing expires without hearing from a majority. Asking the
tagging peer was never an option: it is at sea.

**Custodians pull; the others only wait.** Stand-ins, former custodians, caches and retiring stations share one question,
`holds`. It is answered only between equal rosters, or two stations could each take the other for the custodian.

**The cache goes by the time of the put.** The index has that already, while the time of the last read would make every
read a write. So a leaf that is often read goes as soon as one that was read once. A boat holds its write lock from mark
to drop, because an edit may come to rely on a leaf that was only cached.

**Rebuilding needs evidence.** A fetch that times out is what an overloaded fleet looks like, and a rebuild would make
that worse. So every station must deny having the segment. The first version settled the whole root again; now only the
lost segments are stored. It still sorts all edits on one station, which is the limit at full size.

## Measured

`go run ./tools/steadyload --records 50000 --edits 200 --calls 360`, with `--retention 10s` and `720h`. Four stations, two
calls a second. The machine was shared and overloaded, so CPU times are high. Totals of the four:

| Calls | 0 | 60 | 120 | 180 | 240 | 300 | 360 | a minute later | CPU seconds to call 360 |
|---|---|---|---|---|---|---|---|---|---|
| MB, 30 days | 89 | 147 | 210 | 282 | 366 | 449 | 538 | 538 | 171 |
| MB, 10 s | 91 | 147 | 167 | 187 | 188 | 223 | 212 | 137 | 239 |

What still rises is live: patched records carry more dots, and their leaves are deltas whose bases stay. Collecting as
fast as this load makes garbage costs 39% more CPU; nearly all chunks are tiny deltas, and each costs a look-up.

With 500,000 records (`tools/gen records`) imported into four stations, each held 197 to 251 MB, or 625 bytes a record
and copy. On the smallest, `gc` with nothing to free took 0.18 s and `repair` 2.0 s. A station restarted without its
store reported `all_copies` after 2.4 s on loopback. An idle station took 1.4% of a core, 0.55% of it for the day's scrub.

## What went wrong

| Found by | What | Now | Test |
|---|---|---|---|
| `steadyload` | Resting ten times as long as the last collection took doesn't level off: more garbage makes a longer collection, and so a longer rest. With 100,000 records and 500 edits a call, one took 4.5 s and the next 11.8 s | The rest ends early once the store has grown by a quarter | |
| `steadyload` | Scrubbing at least 16 MB a minute is seconds of CPU when the chunks are small deltas | At least one page of the index, every 10 s | |
| A profile | Half of a collection was looking up, during a pack's rewrite, the frames that it had just dropped | It remembers them | |
| The test | With a short retention, the root that a call returned was collected while the boat refreshed its kept area | The station retains it until the boat goes quiet | `TestCollectionIsSafeBesideRoundsAndQueries` |
| Reading the code | A full disk couldn't take in the others' heads, and so couldn't collect | It collects anyway, and unmarks only what is older than its own head | By hand, on a small tmpfs |
| A test that hung | One lock covered the writers' notes of a whole machine, so a paused peer stopped every commit there | A lock for each note, never waited for | `TestAClaimNeverWaitsForAPausedProcess` |
| Breaking the code on purpose | The tests of hand-back, retirement and priors passed with the rule removed: the grace, a quick heir and over-fetch hid it | They fail without it | `collect_test.go`, `repair_test.go` |

## A full station that failed to collect, now and then

`TestAFullStationCollectsThoughItLacksTheTopTreeOfARetainedRoot` failed in 6 of 520 runs, with three to six runs to a core. Either nothing was
freed, or the disk ran out during the collection. The first guess was that something else ate the reserve. Nothing did: a print of
each pack's live bytes showed 5.0 MB in a usual run, and from 6.7 to 10.8 MB in a failed one, with 7.3 MB free. Both began in the same
way. The other station had been stopped before it had copied its share, and came back while the only holder was down.

**Its search for those segments counted as work under way.** So the collecting station moved its cut-off back by two seconds, and some
or all of the old roots stayed. A station that refills would hold back every collection in the fleet for as long as one fetch of runs takes.
The others need to hear only of work that builds on a head or leaves segments with them. A repair's fetches are now `RepairWork`,
which spares chunks in the station's own store and is not reported. The copier still reports its work: it follows new roots closely.

**It may also really need the root before the head.** With the searches left out, 4 of 400 runs still failed. In those that were traced, it
had begun an epoch and asked for that root to be retained. That is right, and makes 7 MB live in a pack of 11 MB. The fault was
then the store's: see [a pack larger than the reserve](storage.md#a-pack-larger-than-the-reserve).

**The test was changed too.** It wrote the station's packs on a large disk and then copied them to the small one, where no rule about
their size could help. The station now runs on the small disk from the start. The load, the ballast, the wait and the checks are the same.

| Failures | Test as it was | Test as it is |
|---|---|---|
| Before | 4 of 400 | 4 of 400 |
| After | 4 of 400, each refused before it wrote to a pack | 0 of 800 |

The test still fails if a collection stores the top trees that it lacks, which is what it was written for.

## Not done

- A collection and the daily look at custody list every root ever settled: see [upkeep](upkeep.md).
- A tag can't bring back a root that the stations have collected, and a boat that tags one offline is not told.
- A boat keeps all the commits that it has written or carried.
