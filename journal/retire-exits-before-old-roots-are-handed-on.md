# `retire` and `all_copies` called the shore safe too soon

Covers `retire-exits-before-old-roots-are-handed-on`, `all-copies-true-while-old-roots-are-on-one-disk` and `retire-loses-shared-tags`.

**How it showed.** A founder retired to a new station, exited 0, and took 4 to 16 of 20 tagged roots with it. `all_copies` was true
while old roots, a shared tag or a name were on one disk.

**Cause.** Both counted only segments and runs. An inventory also counted as done once most witnesses had answered, even if those were the empty ones.

**Fix.** `custody/safe.go` has one list of what the shore must keep.

| What | `all_copies` | `retire` | `verify --all-copies` |
|---|---|---|---|
| Segments and settled commits | Each station's repair pass | Their custodians say that they hold them | Every copy's hashes; each station's share of the root's commits |
| Unsettled commits | On all their custodians | That, and in two inboxes | |
| Retained roots, with log and top tree | Each station has had the list from every record keeper that has caught up, and has seen to it | Every remaining record keeper retains each | Every station retains that root |
| Claims, used tokens, names, shared tags | The sums in all pings agree | The sums of the remaining record keepers agree with its own | The sums of all agree |

A station asks another for its records as soon as their sums differ, and asks one that an inventory missed as soon as it is up.
After a retirement it asks for all roots again, and not only for recent ones. A retiring station used to give up a root that one other had collected.
Now that one takes it back, unless most have collected it and it has no tag.

**Tests.** `TestRetireHandsOnRootsThatHaveNoSegmentOfTheirOwn`, `TestAllCopiesAndRetireWaitForNamesAndUsedTokens` and
`TestAllCopiesWaitsForTheRootsOfAStationThatAnInventoryMissed`. `TestRootsAndTagsOutliveEveryStationThatHadThem` grows from one station, empties the founder, and retires all four.

The first version also waited for a retired station whose connection lingered after it was switched off, which seed 7 found. Such a station now counts only
while it pings: `TestAllCopiesDoesNotWaitForARetiredStationWhoseConnectionLingers`.

**Cost.** Between stations, a ping is 80 bytes longer, `stock` and `holds` have new fields, and `keeps` is new. `all_copies` is false for a second or so after a tag, a name or a join.
`retire` needs every remaining record keeper to answer, and `verify --all-copies` every station. Each inventory lists all tagged roots.
