# `--event` missed older imports by their higher events

**Found by** the testing of the clients, which imported with `5e6d719c`.

**How it showed.** `--event cruise` found a station's own record, and not those of its hauls, with exit 0.

**Cause.** Up to folder version 5, an import stored only each record's event and its parent.

**A fix that was undone.** The matches show which events lie under the one that is asked for. The search is refused if the other filters select a record of the same data set that has one of those as its parent, and names nothing above it.
That record must have a value of a commit with no header, as those builds wrote. At first any counted, which refused a new table whose stations and hauls both count from 1 (`TestEvent_whoseHaulsAreNumberedLikeStations`).
`--stated-only` gives the old answer. To add such records to the answer was ruled out: two tables that name no data set may each have a station `1`, and `delete` would take both.

**Cost.** A count among 17,762 records on a lone, busy station took 0.16 s in place of 0.08, as the mean of five. Each search by event first counts its matches by their events, and then the records of those events, if any lie under it. So the ids of its hauls cross the link. Where names are alike, it also reads the records under those, and the headers of their commits.
Later pages don't. At sea, what is not aboard isn't checked, and a boat may take two seconds to find that out.

**Why it was undone.** It mended only the few old records whose link shows, and every search by event paid for it. Attempts to break it found four faults:

| Fault | With the fix | Without |
|---|---|---|
| A query of a synced cruise of 30,000 events | 1.8 MB each time | No bytes |
| A count of 15,000 events at 256 kbit/s, with a timeout of 10 s | Exit 3 | 0.1 s |
| A synced query while the custodians of other records are down | Exit 3 | At once |
| Another table's station of the same name, before only old records counted | Exit 2 | The answer |

Where a link does show, [the search for split events](../splits-are-found-by-reading.md) now names that event at no further cost, as some records give it no parent
(`TestEvent_tellsOfOlderImportsUnderIt`).

## What no rule can tell
Take two tables of events, of which one has the station under the cruise and the other has it under nothing. If only the hauls have records, the old build wrote the same commit for both.
The cruise's answer is all of them for the first, and none for the second. To refuse both would refuse every search by event in an atlas that has any survey of just two levels.
[The other options](../short-answers.md#events-of-older-imports) fail for the same reason.

**Test.** `TestKnownBugAHigherEventMissesOlderImports`
