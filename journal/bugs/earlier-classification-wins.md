# The earlier of two classifications placed a name that the later dropped

**Found by** the tester of clients.

**How it showed.** The first import moved a genus, and the second lacked it. It stayed where the first had put it.

**Cause.** A dropped name is a delete, and an edit beats a delete.

**Fix.** Each import is an [edition](../whole-taxa.md#editions), and a reader sees just one.

**Test.** `TestConcurrentTaxa_laterDropsAName`.
