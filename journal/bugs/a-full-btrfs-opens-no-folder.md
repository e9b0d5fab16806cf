# A btrfs with no room for its own metadata opened no folder

**How it showed.** Another program filled a btrfs whose data and metadata share their blocks (`mkfs.btrfs --mixed`). Even `query` exited 1, and said that the disk is full. With room again, the folder had its records.

**Cause.** Pebble's lock empties the file `LOCK` as it opens it, and such a disk has no room even for that.

**Fix.** If that fails for want of room, the store on Linux locks the same file without emptying it. That lock belongs to the open file (`F_OFD_SETLK`), and the kernel sets it against Pebble's kind,
so older builds heed it. The index then does without its own lock, as the store's covers it. A disk with room takes the same locks as before.

**Test.** `TestADiskWithNoRoomToTakeTheLockOpensItsFolderOnce` in `internal/chunk`. It was a known bug's test, and now needs a real folder. It also tries each kind of lock against each.

**Cost.** None. No format changes. Writes still need [a little room](a-full-station-cannot-collect.md).

## Attempts to break it
On such a btrfs, with real processes, the build before failed and this one read all 23,005 kept and pending records. While it held the new lock, the same build and the one before were refused the folder, also once there was room again.

## Since then
[The lock of the directory](../one-writer.md) has taken the place of this second lock, on every Unix.
