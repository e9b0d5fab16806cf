# After its writer of imports had forked, a boat took a changed row as unchanged

**Found by** the oracle of edits, seed 4021.

**How it showed.** A machine was imaged with its memory, and went on importing. Resumed from the image, it imported another version of a row at sea, and synced.
The first branch's row then counted as unchanged, though the record showed the other.

**Cause.** A note in the ledger says what its commit had seen by each writer's number. Commit 3 of one branch thus passed for having seen commit 2 of the other.

**Fix.** Once a writer has forked, each later note's commit is asked, by hashes, which notes beyond the fork it descends from (`importer/branches.go`).
That is a pass over the stored notes, so it also mends a ledger that an earlier build wrote.

| Other option | Why not |
|---|---|
| Ask the head's log which twigs lead to which | It says nothing of another writer's commit that saw only one branch |
| Take all twigs as concurrent | The same file would write its rows again each time, in conflict with every correction |
| Rebuild the ledger | It reads every import again, and an interruption stops all imports until port |

**Cost.** None without a fork. With one, each import reads all notes. A forked ledger that is upgraded at sea may need a sync before its next import.

**Test.** `TestImport_AfterItsWriterHasForked`
