# `gc` exits 1 on a full disk if the store is under about 1 MiB

**Found by** the tests of the recorder.

**How it showed.** A serving boat's store had 356 kB when its disk filled.

**Cause.** So small a store keeps no ballast, and a collection must write.

**Why it is open.** No fix was tried. There is little to free.

**Test.** `TestKnownBugASmallStoreCannotCollectOnAFullDisk`
