# A full disk stopped a query that had to merge or spill

Covers K117. **Found by** a reading of the known issues.

**Cause.** A merge of two settled roots writes chunks, which may not use the reserve. An answer of over 160 MiB waited in the peer's folder.

**Fix.** Such a merge is tried again with a quarter of what is free, up to 4 MiB. An answer goes on in the system's temporary folder once the peer's disk is full.

**Tests.** `TestAFullDiskReadsTwoRootsAsOne`, which was expected to fail, and `TestSpool_GoesOnElsewhereOnceItsDiskIsFull`.

**Cost.** Other writes of that moment can use the same loan.

**What is left.** With under 512 KiB free, the chunks now wait in memory, up to a quarter of the ballast (`TestADiskWithNoByteFreeReadsTwoRootsAsOne`).
A larger merge still exits 1 (`TestKnownBugADiskWithNoByteFreeCannotMergeTwoLargeRoots`). To lend more would take the room that small commits at sea rely on,
or [leave more waiting than a collection can write](../no-free-byte.md).
With no room on any disk, an answer can't be both held until it is whole and kept within the limit on memory. `--stream` needs none.
