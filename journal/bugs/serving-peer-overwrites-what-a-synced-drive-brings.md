# A serving peer wrote over what a synced drive had brought

**Found by** the tests of the operator's tools.

**How it showed.** One laptop served a folder on a synced drive, and another saved a commit in it. The first put its own older journal back,
and the drive carried that to the second. The commit was in no file, and `sync` and `repair` exited 0.

**Cause.** A file that had been replaced was treated as one that had been deleted, and was written back unread.

**Fix.** [What another program has written becomes a stray](../files-that-change-under-a-peer.md), and its commits are taken in.
That goes for journals, for packs that are replaced or have grown, and for new packs.

**Cost.** A journal's entries stay in memory, which is up to about 4 MiB more. Each append looks at the size of its files, and each
sync at those of all packs. That was not timed.

**Test.** `TestChangedJournal_becomesAStray`, `TestChangedPack_becomesAStray`, `TestSyncedDrive_BringsFilesToAnOpenFolder`.
