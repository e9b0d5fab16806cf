# A split event is found when it is read

## The problem
Each record has its own copy of the events above it, and records merge one by one. A haul that is moved while a boat adds to it ends
under two stations, with no conflict, and `--event` then misses a part. So did undoing a delete after a move.

`revert` had a guard of about 400 lines for one way of getting there. It could not see concurrent commits, had to let deletes through,
and let two reverts bar each other for good.

| Option | Verdict |
|---|---|
| Guard more writes | No writer sees the concurrent commit |
| Events as records of their own | It prevents splits, but takes a new format, unique event ids, and joins in kept areas |
| Compare only the records of the answer | `--event S2` has none of the part that it misses |
| **Two grouped counts** | Chosen |

The first count groups the matches by data set and events. The second does so for all records of those events. Custodians do both, so no record
is fetched. A search asks only about its event and those under it: a cruise with two parents doesn't shorten a search for one of its hauls.
`revert` needs only the second, for the places that it brings records back to. `flaws` with no filter needs only the first. None of this was timed.

To have no parent counts as a parent, since a search by the other one misses those records just the same.
A data set goes by the first of its three fields that a record has, so a record that is typed with only a `datasetID` is compared with imported ones.

## What it costs
- Reverts split events more often, and say so.
- Each station's "haul 1" is listed, as nothing tells it from a split.
- A search by event makes two more counts, and a boat that lacks their records first finds out whether it is at sea. There it compares those aboard.

## An archive
A fish was moved and its old haul renamed, and the haul's catch left twice: with the haul, and with the fish. A copy was dropped only if an event
with its old id still wrote it. The same happened if a haul was parted in two, or had gained a fish.

The copies of one row have one label. One more pass, made only if there are such strays, now chooses one writer for each label: the event that it names,
or else an event whose records all have it, or one with several, or a record. A seeded test moves five fish at random among four hauls, 60 times.
A record that was moved away from that writer lacks the row when the archive is imported again.

An archive of a haul that is still split came [later](breaking-sheets-and-folders.md#an-archive-of-a-split-haul).

## Tests that changed
None is a fault test. Three demanded the guard, and now demand the warning:

| Was | Is |
|---|---|
| `TestRevert_KeepsEventsWhole` | `TestRevert_TellsOfSplitEvents`, with the same histories and two more |
| `TestRevert_WaitsForAHaulThatMayHaveMovedAshore` | `TestRevert_OfAMoveAtSeaIsToldOfTheSplitInPort` |
| `TestRevertOfAMove_OfTwoHaulsLeavesARecordThatChangedBetweenThem` | The other record moves back, and the split is named |

`TestKnownBugTwoRevertsBarEachOther` passes unchanged, as `TestRevert_OfTwoMovesOldestFirst`. The undone delete is a case of `TestASplitHaulIsFoundWhenItIsRead`.
