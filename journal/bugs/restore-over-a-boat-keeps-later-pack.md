# A backup over a boat's folder restored only its journal, in silence

**Found by** the tests of operations.

**How it showed.** After `tar -x` over a folder that had begun a new pack, the head, tags and kept areas were the later ones, and the later small commit was gone.

**Cause.** The highest pack wins. The restored receipt didn't list it, but nor need a receipt after a power cut.

**Fix.** The receipt names a pack, durably, before that is made. A higher one is reported in `LOST`, with the advice to restore into an empty folder, and a station counts as having an old disk.

To delete the later packs would give the backup's state, but destroys commits on the word of one small file. To refuse the folder would keep the pending commits of both times from a boat at sea.

**Cost.** One fsync for each new pack. A backup of folder 7 has no such number, and is not reported.

**Test.** `TestBackup_overLaterPacksIsReported` in `chunk`.
