# An older folder could not be opened while no block was free

**How it showed.** Folders of three earlier builds lay on a tmpfs with no byte free. Every command of a newer build exited 1, even `query`, where a current folder opens.

**Cause.** An upgrade ends by replacing `identity`, which takes a new file.

**Fix.** If there is no room for that, the file is overwritten where it is. It keeps its size of 319 bytes, so it lies in one sector, which a disk writes whole or not at all.

**Test.** `TestAnOlderFolderIsMarkedOnADiskWithNoFreeBlock` in `internal/member`.

**Cost.** None while a block is free. A folder of version 0 has no mark, so its file must grow, and its upgrade writes notes too. That still needs a free block, and so does a file system that never overwrites in place.
The error says so, nothing is changed, and the older build still opens the folder.
A disk that spoils the sector that it is writing when the power goes would cost the key. The moment comes once for a folder, and no such disk was tried.

## Attempts to break it
An `identity` that a backup shared by a hard or symbolic link was changed there too, so that the older build refused the backup. A link is no longer overwritten (`TestAnIdentityThatABackupSharesIsNotOverwritten`). On Windows only symbolic links are seen.

Folders of two earlier builds were opened on a full tmpfs, with the write failed, the fsync failed, and a kill between the two. On a full btrfs the opening failed, and left the old file. Each folder had its records once there was room.
