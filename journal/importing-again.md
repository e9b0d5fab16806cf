# Importing over records that exist

## Problem
An import was a put of every row that differed from the head. Three things followed, all with exit status 0.

- Two boats each imported a `haul-7.csv` with the ids 1, 2, 3. If the second had synced since the first, it replaced the first's records,
  with no conflict.
- Importing a file again undid other members' corrections. On two stations and two boats, a count that had been corrected to 20 went
  back to the file's 2.
- Rows with one id were numbered by position, so removing the first shifted the rest and left the last twice. Numbering was also quadratic.

The hard part is the sea. A boat there has neither the old record nor proof that there is none, and must still be able to
query its kept area after the import.

## What an import writes
None of the rejected options was built; each fails by argument.

| Option | Why not |
|---|---|
| Look the records up, and refuse | Impossible at sea. It is kept as an extra for when they can be reached |
| Puts whose parent holds only the member's earlier imports | It needs no new format, and other members' values become conflicts by the usual rule. But what such a put shows depends on the old record, so every query at sea would exit 3 until the next sync |
| An edit that yields to other members' values | The same, and the second `haul-7.csv` would vanish instead of the first |
| Plain puts, checked and repaired at the next sync | Another boat may carry them ashore first, and their parent may have been collected by then |
| **An edit that shows what a put would, and keeps other members' values as conflicts** | Chosen |

Only the conflicts of the new edit depend on the old record, so only `conflicts` has to fetch it. It costs a fourth op and a
fourth mark, *displaced* ([format](../docs/format.md#the-merge-rule)). A value only ever goes from standing to displaced to gone, each
because some commit saw it, so the order of commits and merges still can't matter. A new record's state has the same bytes as after a put.

A dot names a writer, and nothing in a root says whose that is. Adding members to the log would have changed every root. So the edit
lists the earlier writers that it replaces. The list is empty for a new record.

## Telling the same file from a corrected one
Once a correction has replaced a value, the state no longer says what was imported. So something must remember.

| Option | Why not |
|---|---|
| A digest of the row in the state | It would be stored four times on three stations, and a put would have to preserve it |
| A digest of the whole file | One corrected row would turn every other member's correction into a conflict |
| Reading the member's earlier commits | A boat drops them once they are settled, and each import would read all earlier ones |
| **A local tree from id to the row's digest and writer** | Chosen. It is saved with the import's commits |

It remembers rows and not fields. So when a row is corrected, another member's correction of a different field of it becomes a conflict too.
If the log is lost, rows count as new to the member. That gives refusals or conflicts, but overwrites nothing of anyone else's.

## Like rows
An id from a hash of the whole row would make every correction a duplicate. Deleting the last number would shift all the rows
under other members' corrections, and a delete at sea could hide one. Instead the log gives each unchanged row the id that it had. A spare
exact copy is deleted, but only where its record can be read.

| Like rows, 4 cores | 100,000 | 200,000 | 400,000 |
|---|---|---|---|
| Before | 3.7 s | 16.2 s | stopped at 60 s |
| After | 0.6 s | 1.0 s | 2.0 s |

Importing the 400,000 again without the first takes 2.4 s and writes nothing.

## What bulk loading pays
Generated survey records, on a shared machine, alternating the two builds. The boat holds nothing of an atlas of 300,000.

| | Before | After |
|---|---|---|
| Boat, 250,000 records, 1 core: median of 7 (range) | 4.14 s (3.52-5.18) | 3.86 s (3.66-4.89) |
| Bytes that the station wrote meanwhile, to sockets and files | 205,000 | 201,000 |
| Boat, 1 million, 4 cores: median of 3 | 4.49 s | 4.66 s |
| Bytes that the station wrote meanwhile | 420,000 | 597,000 |
| Only station, 1 million, 4 cores, settling included: median of 3 | 6.27 s | 6.43 s |
| Boat's disk, 1 million | 51 MB | 70 MB |

The times differ by less than they vary. In a profile the log takes 0.6 µs a record, of about 16 on a boat. In return an import now sorts a
digest of each row and not its fields. The same keys are looked up as before; why 4 cores fetch more for them was not traced.

## A wrong guess
Looking records up through the pending overlay without their displaced values seemed enough. But a spare copy would then have been deleted
together with another member's values under it.

## Limits
- A member who imports at sea the same rows as another stores them a second time, hidden, until those fields are written again.
- In a crowded record every displaced value is a conflict, even an equal one, as the summary is made in one pass.
