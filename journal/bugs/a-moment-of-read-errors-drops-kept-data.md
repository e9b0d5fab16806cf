# A moment of read errors made a boat drop what it needs at sea

**How it showed.** Three, nine or forty reads in a row failed, starting at each read of eleven commands in turn. The tests had failed one read, which is tried again, or all for good. Afterwards the disk was sound, but:
- `gc` had succeeded, and dropped the kept area or the import log. Every query at sea then exited 3.
- `release` had succeeded without pinning the records under pending patches, which the next collection dropped.
- `import` and `revert` had started a new import log, or taken rows for new. The same file then made conflicts of other members' corrections.
- A `get` had left an incomplete list of where the kept records are. Later reads failed, and a collection went by it.
- An `import` panicked. When the pending commits could not be listed, it was handed half a view with the error, and used that.

**Cause.** A chunk that can't be read counts as missing, so that another peer can supply it. A boat holds only parts of trees, so these commands take a missing node for one that was never there.

**Fix.** After three errors the store reads elsewhere. If that works it tries the chunk again, and only then is it missing. If not, the disk is away, and whatever marks, pins, lists kept records or uses
the import log fails without a change (`Store.Steadily`). Plain reads still turn to other peers. A view that fails is not returned.

**Tests.** `TestAMomentOfReadErrorsAtSeaLeavesNoTrace` and `TestAViewThatCannotBeMadeIsNotReturned` in `internal/atlas`.

**Cost.** A read that fails takes up to 21 tries, where it took three. A peer whose disk fails all reads doesn't collect or import.
A sector that keeps failing while others can be read still counts as lost, but [a collection waits a day for it](a-bad-sector-during-gc-drops-kept-data.md).

## Attempts to break it
The same bursts were run again under commit, four kinds of import, revert, keep, release, `gc`, sync, a query and the opening, at sea and in port, with 300 imported rows and other members' edits to them.
After a repeat of what had failed, a collection and a restart, the records, their conflicts and the import log's rows were as without errors.

With bursts that failed every operation, on the index too, one case was left: `Has` says no if the index can't be read, and the list of kept records was short again. That now counts as a disk that is away.
The test is `TestAnIndexThatCannotBeReadCountsAsADiskThatIsAway` in `internal/chunk`.

On a real ext4 whose device was cut to 4 KiB for a moment, the store took the disk for present, as its probe was answered from the kernel's cache. [That is mended](a-bad-sector-during-gc-drops-kept-data.md), and the same run now fails without a change.
By reading, one bad sector can't pass for an outage, as the probe avoids the record's own sectors, and an index that can't be read is rebuilt at the next use.
