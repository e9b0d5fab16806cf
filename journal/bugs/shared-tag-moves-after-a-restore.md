# After a restore of all stations, a shared tag moved to another root unnoticed

**Found by** the tests of operations.

**How it showed.** A name was shared after the backup, and shared again for another root after the restore. A boat that had read the first got the second's records after its next `sync`, with exit 0.

**Cause.** `arbitrate` takes what most witnesses hold, to put right a peer that a hostile station has misled. It told nobody.

**Fix.** A peer that gives up a tag which it could have used notes the earlier root. It refuses the name, with exit 2, and `status` says why, until `tag --delete` accepts the change.
Letting the older tag win would move the name for those who had used the newer, and a hostile station can claim any age. Keeping both would have the peers dispute them at every exchange.

A peer that never had the first root is told nothing.

**Test.** `TestSharedTag_ThatARestoreHasMovedIsRefused`.
