# A backup from before the upgrade, restored in place, went unnoticed

**Found by** the tests of [the stamp](restore-over-the-folder.md).

**How it showed.** Backups of folder 7 were put back as by `rsync --delete`. A `sync` was then fresh without an earlier fresh commit, and a shared tag got a second root.

**Cause.** With neither the stamp nor its note, the folder looked like one that is upgraded for the first time.

**Fix.** The `store` directory gets an extended attribute once it has had a stamp. To make the directory anew in the upgrade would need no attribute, but moves every pack while the directory is the lock.

**Limit.** It takes Linux, a file system with such attributes, and a restore that leaves them: `rsync -X` removes this one.

**Test.** `TestForeign_afterABackupThatHasNoStamp` in `stamp`, and `TestMarkUnstamped` in `migrate`.

**Since then** every such station's folder counts as restored, on any system: see [what earlier builds left unclear](../unclear-old-data.md).
