# After a backup by hard links, a full boat could not hand over

**Found by** the tests of [the fix for such backups](hard-link-backup-shares-the-pack.md), which caused it.

**How it showed.** If the disk filled before the boat's next write, `sync` and `sync --to-file` exited 1, and sent nothing.

**Cause.** A linked pack is not added to, and a new one must first be named in the receipt. That was linked too, so it was removed, and no other could be written.

**Fix.** An empty receipt bounds no packs, so the new one is made all the same. The commits then [leave from memory](no-byte-free-keeps-commits-aboard.md).

**Test.** `TestBackup_ofHardLinksLeavesAFullDiskItsMemory` in `chunk`.
