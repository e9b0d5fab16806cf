# Old imports and puts: a check at the first sync

## The problem
A boat imports `n` and `x`, another member puts the record without `x`, and the boat corrects `n` at sea. The merge rule gives `x` a conflict, by the stamps
of the put and the import. Commits of folder version 5 have no stamps, so `x` came back in silence. [The account](bugs/upgrading-to-folder-6.md#closed-later)
has three such histories: a put that the boat had synced, the same with no field at all, and a put during the voyage. Old roots keep their hashes, so the fix must be a commit.

## The design
The migration notes the pending commits, and the imports that the old log has flagged. So does a sync that has an old commit pending, which covers swaps and repairs.
Once a call has settled them, `importer.ContestRemovedFields` runs, and the same sync settles what it writes.

1. **States only clear records.** A record is clear if a root from before the call still had something of its earlier row, and only the noted imports have written to it since.
   That root is the one that the stations had just before the call or, if it has the imports already, the boat's base.
2. **Only commits put a field in conflict.** A put that had seen an earlier row lacks the field, no put has followed that one, and the field's only value is the correction's.
   The check reads the commits of the record's sources, and then the importer's. If none of those is the put, it reads all that the earlier row had not seen. Commits are never collected, so it needs no old root.
3. **One commit unsets all such fields, on the empty root.** It has seen nothing, so it removes nothing. It is dated just before the imports, so the file's value shows.

The note is deleted in the batch that saves that commit. A field that has its conflict has two values, so a repeat finds nothing: after a crash, from a backup, or on a boat that carried the import.
A failed check never holds up the handover. The sync reports its conflicts as unknown, and the next one tries again.

## Options
| Way | Outcome |
|---|---|
| A stamped import of the same rows, on the same parent | Not built. The rule needs the put's stamp too, and that every value of the field has one |
| Decide by states alone: the earlier row is gone, so a put came | Not built. A patch of all fields looks the same, and a boat that carried the import leaves no root from before it |
| Check only the rows that the old log has flagged | That was the account's design, and a wrong guess. A row whose record was aboard has no flag, and meets a put during the voyage just the same |
| Unset on each import's parent | That was its design too. It takes a commit for each parent, and a patch there also removes a delete's mark, which would end that conflict in silence |
| Contest only the fields that the earlier row had | Built first, and dropped. It missed a field that a patch had added before the put, and a row whose first import wrote nothing. The merge rule and the old check both contest every field that the put lacks |
| Read only the writers that the last import lists | Built first, and wrong. After two corrections by different writers it never found the row that the put had seen |

## What it costs
It runs once. These are single runs on a busy machine, with folders that `5e6d719c` made. The first sync of a million corrected rows of two fields took 8.6 s and 355 MiB, and downloaded 3.8 MB.
If the import had settled by another way and the base was collected, no record was cleared, and it took 56 s and 579 MiB.
At first both took about that long. The load was blamed, but a missing call had kept the first step from clearing any record.

The last step of the search reads all that the fleet has committed since the earlier row, or ever if that row wrote nothing, which may be much. It is needed only for a record that no root has cleared and that shows no put:
one whose put or row has left no trace, or any corrected one if the import has settled by another way and the boat's base has been collected. It is repeated for each million fields of such records.

## What it doesn't cover
A put by this version that settles after the old import has been checked meets it as it meets any settled old import that it had not seen: as a concurrent put.
The field is then never absent from a settled root. An older build's put that comes later is covered, by its own boat's first sync.

## Tests
`TestOldCorrectionConflictsWithARemoval` replaces the test of the known bug, and `TestOldLogInPort/rows_that_no_sync_has_checked`, which tested the warning.
It has nine kinds of edit, of which five must give no conflict, before and during the voyage, with old roots retained and collected.
`TestOldCorrectionIsCheckedAfterAFault` cuts the power after each step of each, and the link at each request. `TestGoldenImports/put_during_the_voyage` uses real folders.

As real processes, with folders that `5e6d719c` made, all three histories gave their conflicts: also after a collection, two corrections and `sync --no-wait` by either build.
In 48 more fleets the boat or the station was killed at random times in the sync, until one ended. Each had the right conflicts, and exactly one such commit.
