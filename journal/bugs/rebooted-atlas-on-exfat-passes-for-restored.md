# After a reboot, an atlas on exFAT took itself for a restored backup

**Found by** a second input to the fix for [replugged drives](../ordinary-refusals.md#a-drive-that-is-mounted-again).

**How it showed.** `tag --share` exited 1, and `status` asked for `repair --accept-loss`.

**Cause.** A station knew its store's directory by an inode number, which FAT's drivers make up at each mount.

**Fix.** Where numbers don't last, it goes by the directory's time of birth or, failing that, by its path, as tags already did.

**Cost.** With `exfat-fuse`, a drive that is mounted at another path still counts as a copy.

**Test.** `TestPlace_OnFATNeedsNoInode`.
