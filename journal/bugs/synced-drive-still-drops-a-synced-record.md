# After a synced drive's conflict, a head still went back behind its own sync

**Found by** an attempt to break [the fix that keeps both heads](synced-drive-takes-a-laptops-own-commits-out-of-its-head.md).

**How it showed.** Both laptops had one commit pending. One wrote a second and synced, and the drive chose the other's files. At sea, the kept query lacked the second record.

**Cause.** To move to the later root, a boat must prove that it has the pending commit. The run that shows that was listed only in the stray.

**Fix.** The strays' runs between the two roots are listed first.

**Limit.** If the other copy has collected that run, the head still stays on the earlier root until the next sync, and says nothing.

**Test.** `TestSyncedDrive_KeepsWhatOneCopyHasSettledOfACommonCommit`.
