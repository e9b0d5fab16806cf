# After a synced drive's conflict, a laptop's head lacked its own commits

**Found by** the tests of the operator's tools.

**How it showed.** A laptop synced, and saved a record at sea. The drive then chose another laptop's files, which were on an earlier root.
The kept query left both records out, and exited 0.

**Cause.** A stray's commits were taken on as in a swap, which never moves the base. So those on a later base were only carried.

**Fix.** A boat first moves to the stray's base, as a sync would, if the store has all that is kept of it. In any case it then joins
the stray's head to its own. Nothing says which laptop wrote which files, so both heads count as its own.

**Cost.** [A kept query may exit 3 until the next sync](synced-drive-ends-a-kept-area-at-sea.md).

**Test.** `TestSyncedDrive_KeepsBothHeadsAtSea`.
