# After a backup by hard links, a full disk could not free itself

**Found by** a test of the fixes for full disks.

**How it showed.** After `cp -al`, `release` and `gc` exited 1 once the disk had filled. Nothing was lost.

**Cause.** The backup shared the ballast, so removing it freed no block.

**Fix.** A store that opens with a linked ballast counts it as none, and makes another. One that a snapshot of the file system shares is not noticed.

**Test.** `TestBallast_ThatABackupSharesIsMadeAnew`.
