# A folder on exFAT could never save its index

**Found by** the tests of the operator's tools.

**How it showed.** `repair` and `gc` always failed there, and at about 100 MiB so did every `sync`.

**Cause.** Pebble takes a file in by a hard link. It copies the file if that fails, but not after `EPERM`, which is what FAT answers.

**Fix.** The guard around Pebble turns that error into one after which it copies.

The store's tests, and those of synced drives and kills, were also run on `exfat-fuse`. Only five failed, whose own set-up makes links or deletes
an open folder.

**Cost.** On such a drive, a checkpoint writes its metadata twice.

**Test.** `TestCheckpoint_needsNoHardLinks`.
