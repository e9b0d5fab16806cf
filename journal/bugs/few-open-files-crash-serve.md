# A peer that was short of open files for a moment crashed

**Found by** the testing of the disks.

**How it showed.** `serve` panicked with a division by zero in a compaction of its index.

**Cause.** `pebble.Open` may start a compaction, and then lists its folder once more. If that fails it closes its cache of files, and the compaction goes on with that.

**Fix.** The guard takes that failure for a fault like its others. It gives Pebble the earlier list, changes nothing more on disk, and has the table close that opening in order.

**Test.** `TestTable_AnOpeningThatMayBeCompactingIsClosedInOrder`.
