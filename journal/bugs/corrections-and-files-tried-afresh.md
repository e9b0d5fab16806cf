# Corrections, archives and files of commits, tried afresh

Someone who wrote none of them tried these on real processes: lone peers, and three stations with boats and a reader.
No spreadsheet was at hand, so its files were written by hand.

## Found and fixed
| What happened | The rule | Test |
|---|---|---|
| `delete --id-from=`, as an unset variable gives, selected every record | The least id is no filter | `corrections.txtar` |
| An export with one cell edited, given to `import --update`, undid every edit made since, with no conflict | Its rows bring their `_root`. A cell that is as it was there, and differs from the head, is refused without `--root` | `corrections.txtar` |
| A spreadsheet's `TRUE`, `7` for `007`, `55.5` for `55.50` and `1.23457E+19` were written as edits | A cell that only lacks what a spreadsheet drops is unchanged | `TestIsResaved` |
| An untouched archive updated all 16,846 records of the benthos survey, as the fields of their measurements came in another order | That order doesn't count | `TestImportUpdate` |
| A flat table left as a core of events | [The import says how its records came](../archives-to-publish.md#which-core) | `TestArchiveExport_KeepsTheCoreThatCame` |
| A second revert at sea listed nothing, though the shore had a record under that id (the oracle's seed 68) | What a revert can't see, it lists | `TestRevertAtSea`, `TestSequences` |

**An old export.** Taking its root for the parent unasked would serve the usual case. But whoever changes a cell, imports, changes it back
and imports again would lose the second edit in silence, and so would whoever means to restore old values. A refusal loses neither.
The export's root is read only for records that change. If it is out of reach the import exits 3, and names the `--root` that needs no such reading.

**Respelt cells.** Someone may mean to turn `007` into `7`. That row is counted as unchanged, which is the lesser harm: the other way strips a whole column of catalogue numbers.

**The second revert.** The judge could have been taught to accept the silence, as it does that of the first withdrawal. That would loosen it.
Going back to exit 3 would again send the user to port for nothing. So the row is listed as `_out_of_reach` and `_undone`, and is not counted as waiting. The judge is unchanged.

## What held
- Sheets with a BOM, semicolons, decimal commas, UTF-16, `sep=`, blank rows and columns, local dates and padded ids. Rows without ids are refused.
- Two updates and a deletion of the same records on three boats at sea, passed on by file to a stopped station. Each boat's sync named the three records in conflict, and `--no-wait` gave `null`. `diff --stat` with filters was right at sea.
- A file that is cut, empty, taken in twice, taken in by its writer, or from a revoked boat.
- A correction that `5e6d719c` made at sea, against a put before its last sync and another during the voyage. It went by file to one of three stations, and gave both conflicts by one commit.
- A backup whose journal lost its first 4 kB in both files, after the original had synced. All three deletions stood, with no conflict.
- Two published archives, two flat tables and a small Data Package, exported as archives and imported into a new atlas. Only the order of fields in lists differs, and `higherEventIDs` comes back as text, which `--event` reads.

## Still open
Of the oracle's seeds 5000 to 5299, 5172 and 5231 fail, and their shrunk histories fail at `d119d5db` too. The oldest imports can't be told from edits,
so the ledger takes the revert of any old commit of its member for that of an import (`overtake`). A row that was only seen is then in doubt, and is written again.
Trusting the old log to know every old import would mend it, but would leave a row out in silence where that log is lost. It is [mended since](unchanged-rows-were-in-doubt.md).

## A revert after a collection
Of seeds 6000 to 6199, 6150 failed. After every peer had collected, the station's revert of a boat's commit waited out its whole timeout
for a chunk, where it should succeed or say "collected". The history failed by chance: in 7 of up to 30 replays, and in 1 of 30 at `d119d5db`.
`go test ./test/oracle -run Sequences -sequences testdata/seed-6150.txt -count 30` plays it.

**Cause.** Four dumps of the stuck revert all had it fetching the records of a root. A collected root is still read while a boat in reach
retains it, although that boat may have none of its records. A query then becomes a best-effort read, which ends once all have denied having more.
No write but `resolve` did. So `update`, `delete FILTERS`, `import --update` and a patch waited too, when given such a `--root`.
Why the history failed more often than before was not traced.

**Fix.** They all read as a query does, and say "collected". A patch is checked against the head instead, as it is when no boat retains its parent.
For that, a commit on an older settled root reads its records once more. The head and the commits are never read in that way, as the collection of another root
says nothing of them. `TestAWriteThatReadsACollectedRootEndsOnceAllHaveDeniedItsRecords` fails without the fix.
