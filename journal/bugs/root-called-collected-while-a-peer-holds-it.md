# Roots were called collected when that wasn't known

Covers `root-called-collected-while-a-peer-holds-it` and `tagged-root-called-collected-at-sea`.

**How it showed.** A station refused a root that an attending boat held in full, and every commit on it. At sea, a boat said that a root with a shared tag "was collected and had no tag".

**Cause.** A peer took its own mark, or the first station's, for the fate of the root. A boat also took silence for agreement.

**Fix.** A mark now only starts a question to all stations in reach and their boats.

| They say | A read |
|---|---|
| A station retains the root | Goes ahead, and exits 3 if it fails |
| Only a boat or reader does | Goes ahead. If it fails, the next two rows decide |
| None does, and most witnesses have collected it | Exits 1: collected |
| Anything less | Exits 3 |

A boat or reader counts if the root is or was its head and it has not collected it, or if its cache has the root's top node. In the second case it answers
`locate` with the hash and no version, which older builds pass over.

**Tests.** `TestARootThatTheStationsHaveCollectedIsReadFromABoatThatHoldsIt`, `…FromAReadersCache` and `TestARootIsNotCalledCollectedWhileAStationMayRetainIt`.
Tests that had one station collect, and expected a read to say "collected", now have all stations collect.

**Cost.** A read of a collected root asks the whole fleet, which takes up to a second if a station is silent.

## A read of a part waited for its whole timeout
**How it showed.** If a boat retained the root but had only part of it, `query`, `get`, `diff` and `conflicts` waited for their timeout before they said "collected". So did a boat or reader that itself took the root for retained.

**Cause.** A fetch tries until its timeout, as a custodian may come back or a segment be made again. Neither happens for a collected root.

**Fix.** Such a read is a last chance (`internal/fetch/lastchance.go`). It ends after a pass that brought nothing, and in which no station or boat that is connected was still to answer.
A boat or reader that had no reason to doubt the root asks about it once a request has stalled, which is after 6 s, or 15 s for a plan.

**Tests.** `TestAReadOfACollectedRootEndsOnceTheBoatsHaveSentWhatTheyHave`, and `TestALastChanceIsNotGivenUpWhileABoatIsStillToAnswer` in `internal/exchange`.

**Cost.** Protocol 4 has `LastChance` in `walk` and `estimate`. With an older station, or while any attending boat is silent, the read waits as before. It no longer waits for a boat that is between two stations, and uses no parcels.

**An attempt to break it** succeeded. A boat took any failure of its station's search for a denial, even one that said that a holder had not answered yet. So a read that had been moving
ended as "collected" when a boat with the rest paused for 14 s, where it had had two minutes. Now only the station's word that nobody has the rest ends it early.
Test: `TestALastChanceOutlastsAStationThatOnlyRanOutOfTime`. A read that has spent its whole timeout still says "collected" if most witnesses do, and no station retains the root, [unless it was a last chance and a boat still offers the root](searches-renew-a-timeout.md#attempts-to-break-it).

## A read that waited after all
On a busy machine, the first of those tests once saw a reader wait for a minute. Two causes fit, and a new test shows the first (`TestAReadAsksAgainWhetherItsRootIsCollectedIfNobodyAnswered`).
A read asked only once whether its root was collected, for 2 s, even if nobody answered. It now asks until somebody does, which costs one lookup for each failed pass until then.
The only station, with no boat attending, denies a chunk in other words than one that has asked around. That is not taken as a denial, as a station that has just started is alone until its boats call again (`TestAReadOfACollectedRootWaitsForTheBoatsOfAStationThatIsAlone`). Such a read waits for its timeout.
Taking it for one was tried. After a restart of that station, 5 of 7 scans then said "collected" while a boat had the whole root, so it was undone.

## A query with filters
**How it showed.** Where a boat kept all the records of a collected root, a scan got them, and a query with filters said "collected".

**Cause.** A boat keeps an area in one range, and the query read another. A reader that had no reason to doubt the root also waited 15 s for its plan before it asked.

**Fix.** When nobody has the rest of its range, the query reads each other one that has all its matches, documents last (`atlas/detour.go`). It works out the missing entries from those records, so the
order and the pages are the same as ever. On a boat or reader, a plan or read of such a query that has taken a second asks whether its root is collected, and if so begins again as a last chance.

**Tests.** `TestAFilterIsAnsweredAtACollectedRootWhoseRecordsABoatKeeps`, which was the known bug's test and has the same checks, and `TestPagesOfACollectedRootKeepTheirOrderWhicheverRangeABoatKeeps`.

**Cost.** One `locate` for a query with an indexed filter that takes over a second. At a collected root such a query may read all the documents that a boat has, and sorts its matches before it gives any. It says "collected" up to three passes later.

**Attempts to break it.** With real processes, three or four stations collected a root of 3,000 records, with conflicts and deletes. Boats kept all of it, or half of the ids each, or one area and the last years.
Fresh readers and a station then asked 42 queries by place, time, species, taxon, ids, conditions and `--limit`. The 37 whose matches some boat had were right, in 3.4 s at most. The other five said "collected", and printed nothing.
At first, a sound query that ended while that `locate` was on its way left its station marked as down for 8 s. `TestAQuestionThatAReadOutrunsIsNotHeldAgainstItsStation` in `internal/exchange`.

**A second attempt.** Twelve fleets collected a root of 1,500 records with conflicts and deletes, of which a boat kept all, or parts in different ranges. Readers, stations and boats, half of those with 150 pending edits,
then asked 164 random queries by place, time, species, taxon and ids, whole or in pages of 40 or 150. Each of the 136 answers was that of an earlier scan, with nothing doubled or missing. The other 28 said "collected",
all in fleets whose boat didn't keep every record. Two costs were measured on real processes, against the build before:

| | Before | Now |
|---|---|---|
| A query by place, time and species that nobody can answer says "collected" | After 0.1 s | After 4.2 s, also with `--timeout 2s`. For each range, a boat listens for neighbours for a second |
| A kept query that takes over a second | Sends nothing | Dials a station, also at sea, and sends 2 to 5 KB. It ends no later |

The first is mended. A last chance doesn't listen again within a second of its last search, and still asks the neighbours that that found (`TestALastChanceDoesNotListenForNeighboursAgainAtOnce` in `fetch`).
On real processes such a query took 2.8 s before, and 1.1 s after, which is as long as a scan takes to say so.

## The boat attended a silent station
**How it showed.** With one of five stations paused, a read of a collected root that a boat kept said "collected", if that boat attended the paused station.

**Cause.** A search waited a second for the silent station, and then took it for out of reach, along with its boats. An idle boat needs up to 37 s to notice and attend another.

**Fix.** For the first minute of its silence, a station stands for a boat that may have the root (`exchange/outage.go`). The read goes on, and ends with the answer or exits 3.
One that refuses connections has reset its boats' too, and is not waited for. `TestCollectedRoot_keptByABoatOfASilentStation`.

**Tried.** Taking the witnesses' word for hearsay instead made the read exit 3 at once, where it can wait for the boat.

**Cost.** In that minute, a read of a collected root that nobody has exits 3 at its timeout, and not 1 at once.
