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

## Attempts to break it

With real processes, a founder behind a link of 200 ms grew to 5 and to 28 stations at once, and was killed at the first `all_copies`. It then came back empty, and stations retired
one, two and up to 23 at a time while a boat synced and tagged, each killed as its `retire` ended. All 40 old roots and all tags could be read after each step.

Two things broke:

- **In a fleet of over 25, `all_copies` was true while returned roots were on two disks.** Two stations without a vote were cut off, and settled four roots. After the split only the last spread, as a
  large fleet asks only its witnesses which roots there are. With those two killed, three roots were gone. Such a station now asks the witnesses after each inventory whether they know its recent roots, and tells all stations of
  those that most don't (`offerRoots`). It is not whole, and can't finish retiring, until it finds none. `TestInALargeFleetAllCopiesWaitsForRootsThatNoWitnessKnows`.
- A tagged root that one station alone had heard of left the sums equal. They now cover which tagged roots a station knows. `TestAllCopiesWaitsForATaggedRootThatOneStationKnows`.

In a large fleet, that costs one `keeps` call to each witness for each inventory, and `all_copies` is false for 10 s or more after such a split. `keeps` has a new field. The retention of those roots starts anew.

That left a gap. If most witnesses caught up from the very station that was cut off, before it had asked them, they knew its roots, so it told nobody. The others ask the witnesses only for
recent roots, so `all_copies` was true while an untagged root's other custodians had not heard of it. Such a station now notes on disk, in `station/list-taken`, that a witness has taken its list.
After its next inventory it compares that list with every other station, once, and tells each what it lacks (`custody/spread.go`). `TestInALargeFleetAllCopiesWaitsForRootsThatWitnessesGotByCatchingUp`.

That costs one `keeps` call to every station, with the hashes of all retained roots, from each of the three or so stations that a witness catches up from, and from one that retires.
Until all that are up have answered, that station is not whole and can't finish retiring.
One that was down used to be told at the next inventory, up to five minutes after it was back, and `all_copies` was true meanwhile. Now `all_copies` waits, and an inventory is taken
as soon as a station that has not been told is up. `TestInALargeFleetAllCopiesWaitsUntilAStationThatWasNotToldOfARootIs`.

To look for records that never agree, a fleet of `d609c87` with shared, deleted and late tags and a revoked tagger was upgraded, grown, emptied, had a station revoked, and was then replaced.
`all_copies` came back within 5 s of each step. With `retire` changed so that it doesn't wait for roots and records, its tests still passed. `TestRetireDoesNotEndWhileTheHeirLacksARecord` doesn't.
The checker's mutant `skip-copies` is still caught.

In a fleet of 28, one station that was no witness had a full disk, and so had not taken in the newest root. Another retired at once. But if a witness had first caught up from that other one, its `retire` exited 3,
saying that one copy of its roots was lacking, without naming the full station. A station whose disk fails a `keeps` call now says so, in a new field, and counts as told. It asks the witnesses for all their roots until it has stored them, and `all_copies` waits for that.
`TestInALargeFleetAFullStationHoldsUpNoRetirementAndGetsTheRootsLater`. `retire` still waits for a full station that is a witness, or a custodian of something that it hands on, as a copy would be lost.

**That made `all_copies` true too soon if the witnesses were full as well.** They counted as told, asked each other, and heard of nothing. With all other stations full, and then freed, `all_copies` was true while one station of 27 knew a root.
`retire` did hand it on. Now a station whose disk fails counts as told only once most witnesses have been. That can take one more inventory, 10 s or so. `TestInALargeFleetAllCopiesWaitsForARootThatTheWitnessesWereTooFullToTake`.

`TestInALargeFleetAFullStationHoldsUpNoRetirement…` still passes if the full station does not forget whom it has asked, as the retirement makes it ask again anyway. `TestAStationThatCouldNotStoreARootAsksForAllRootsAgain` pins that step.

### Under load, with two faults at once
Two boats committed, synced and tagged without a rest, with a retention of 3 s and a `gc` every second or so. Each retiring station was killed and deleted as its `retire` exited 0.
At `all_copies`, two disks were emptied or put back to old backups. A boat and its station were destroyed at `handed_over`. Fleets grew from one station, were wholly replaced, and recomputed meanwhile.

| Also | Stations |
|---|---|
| Pauses and kills | 5 |
| One station's reads, writes or syncs failed, always or now and then, also while it retired or was the heir | 1 to 4 |
| Three or more disks emptied at once, or kept down for up to 40 s | 6 to 10, and 29 |
| Splits of up to a minute, some one way, with a disk emptied or a recomputation on one side, and a retirement just after | 5, 7 and 27 |

Fresh readers then read every tagged root by documents and by two indexes, over 1,300 in all, and in two split fleets a quarter of the untagged ones. All were right, as was `verify` with `--all-copies` and `--commits`.
The only fault was that [`retire` might never end](retire-stalls-on-a-busy-fleet.md). The simulator's seeds 5,000,000 to 5,003,499 had no violation.
