# `gc` exits 1 on a full disk if the store is under about 1 MiB

**Found by** the tests of the recorder.

**How it showed.** A serving boat's store had 356 kB when its disk filled.

**Cause.** So small a store keeps no ballast, and a collection must write.

**Fix.** Every store has a ballast of at least 512 KiB. See [the rule for full disks](../no-free-byte.md).

**Test.** `TestWithNoByteFree_ASmallStoreCollects`, which was expected to fail.
