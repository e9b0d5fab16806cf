# Without `store/LOCK`, a second command opened the folder, and its commits vanished

**Found by** the tests of disks.

**How it showed.** `LOCK` was deleted while `commit -` read a pipe. Two `put`s then printed roots. The long commit replaced the journal from its own memory, and both were gone, with no warning.

**Cause.** The lock was on a file that is made again if it is missing.

**Fix.** The directory is locked too: see [one writer](../one-writer.md). `init` takes the same lock. A file system without locks (`ENOLCK`) is no longer called "another process".

**Tests.** `TestOpen_hasOneWriter`, `TestDeletedFolder_takesNoWritesFromItsOldUser` and `TestOpen_tellsADiskWithoutLocksFromAnotherProcess` in `chunk`.
