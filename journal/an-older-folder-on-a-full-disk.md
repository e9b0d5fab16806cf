# An older folder could not be opened while no block was free

**How it showed.** Folders of three earlier builds lay on a tmpfs with no byte free. Every command of a newer build exited 1, even `query`, where a current folder opens.

**Cause.** An upgrade ends by replacing `identity`, which takes a new file.

**Fix.** If there is no room for that, the file is overwritten where it is. It keeps its size of 319 bytes, so it lies in one sector, which a disk writes whole or not at all.

**Test.** `TestAnOlderFolderIsMarkedOnADiskWithNoFreeBlock` in `internal/member`.

**Cost.** None while a block is free. A folder of version 0 has no mark, so its file must grow, and its upgrade writes notes too. That still needs a free block, and so does a file system that never overwrites in place.
The error says so, nothing is changed, and the older build still opens the folder.
