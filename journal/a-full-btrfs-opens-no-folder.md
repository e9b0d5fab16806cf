# A btrfs with no room for its own metadata opens no folder

**How it showed.** Another program filled a btrfs whose data and metadata share their blocks (`mkfs.btrfs --mixed`). Even `query` exited 1, and said that the disk is full. With room again, the folder had its records.

**Cause.** Pebble's lock empties the file `LOCK` as it opens it, and such a disk has no room even for that.

**Open.** No fix was tried. It takes a lock of the store's own for each system, which older builds must heed too, and a mistake there would let two processes write one folder.
`TestKnownBugADiskWithNoRoomToTakeTheLockOpensNoFolder` in `internal/chunk` shows it, on a disk that refuses the lock.
