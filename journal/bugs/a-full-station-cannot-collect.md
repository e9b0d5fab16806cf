# A full station could not collect

There were two cases, and **the second is open.**

**No station has the top tree of a retained root.** A collection lists each root's segments, so it failed. Only a rebuild brings the tree back, and that needs room.
A full station now leaves such a root out of the list, once every other station has denied having the tree, and stations hold all its commits. Segments that only that root lists then go, and the rebuild makes them anew.
A head is never left out. The test is `TestAFullStationCollectsThoughARootHasLostItsTopTree`.

**The reserve is used up,** as by another program on the same disk. A collection must copy what is live out of a pack, and save that it has, before it removes the pack. With no room it fails, and says so.
Nothing is lost, and the other stations settle without this one. Make some room, and collect again.
A few megabytes are now enough, as a pack can be [emptied from its end](a-pack-from-a-larger-disk-cannot-be-collected.md).

A file that holds some room was tried: a quarter of the store, up to 8 MiB, removed by a collection that finds the disk full. The test then passed, and a station collected on a tmpfs with no byte free.
But while the other program went on writing, it took that room at once, and `gc` failed as before, with the file gone. It was taken out: each folder and each backup would carry it, for a step that deleting any file replaces.
The test is `TestKnownBugADiskWhoseReserveIsUsedUpCannotCollect` in `internal/chunk`.

## Attempts to break it
**It lost data.** A tagged root lost its top tree and a run of its commits. The full station dropped its segments, which no rebuild could make. When the tree came back, as a boat may bring it, the root could not be read.
Now a root is left out only if stations say that they hold all its commits (`lessThoseToRebuild`). The test is `TestAFullStationKeepsTheSegmentsOfARootThatHasLostItsTopTreeAndItsCommits`.

**Cost.** A full station that retains such a root collects nothing, and says why. It needs room from elsewhere, or the tree or the commits back. The commits are looked up and not read, so damage to all their copies that no audit has found yet goes unseen.

## A boat with no byte free
Real boats on tmpfs, ext4 and btrfs that another program had filled to the last byte could read, but `sync`, `release` and `gc` exited 1: the journal must be sealed before its commits can travel.
With 100 KiB free on the tmpfs, and 300 on the ext4, all three worked. Nothing was lost.

**Fix, in part.** After each small commit, a boat has the disk allocate room past the end of its newest pack: the journal's size and 64 KiB, up to an eighth of a pack. No other program can take that, and no backup carries it.
Real boats with no byte free on tmpfs and ext4 then handed over. `release` and `gc` worked too, in the room that the sealed journal left. The test is `TestABoatHandsOverFromRoomThatItHasSetAside` in `internal/atlas`, which failed first.

**Cost.** One `fallocate` for each small commit on a boat. A pack may be finished that much early, and then wastes as much until it is rewritten. No format changes.

It did not help on the btrfs, and only Linux has it. Nor does it for a journal that needs more, or once other writes have used that room. The commits then [leave from memory](no-byte-free-keeps-commits-aboard.md).
