# Rows that come again under new ids

## The problem
A made id depends on `--map`, `--id-columns`, `--dataset`, the file's name and the package id. Change one, and every row was new, with
exit 0. Ids that have been made can't change, so no better recipe helps.

## Options
| Option | |
|---|---|
| Note a hash of the file | Knows nothing of earlier builds' imports, nor of a file with one more row |
| Send each row's ids under other options | There are too many: any subset of a mapping, and any columns |
| Give a row the id of the earlier row that it resembles | The next correction of that row breaks the likeness, and doubles it after all |
| **Look for an earlier import's rows among the new ones, and refuse** | Chosen |

The ledger is sorted by id, and has a digest and a sketch of each row. So an import with new made ids takes 24 rows from each of up to 32 earlier
imports: those under its own name, under the names that other options would give, and under those of the last 32 imports. It drops the rows whose
ids it has itself, and is refused if it has most of the others of one import.

- A row counts if its digest is the same. Under an unrelated name it must have a date too, as two sites may each have "one cod".
- If the two imports have different columns, it is enough that no column which both rows have differs. The next day's log differs in its date.
- Folder version 7 kept no sketches. Those come from the records, or at sea the name, position and date must do.

The first import of a logbook is refused too if the advised `--map` would change its ids. `--map date=date` declines the advice.

## Revisions of an archive
Here the rows are known again, as only the start of the id differs: they take that of the revision in the ledger. `cruise.2024.1` and `cruise.2024.2` may be two
data sets, so the titles must agree, and the rows are still compared as those of any two tables that share ids. Another member's revision is not in the ledger. With a
station in reach, three rows are looked up under the 32 nearest revisions.

## Rows that were misread
A row carries the digest of its literal reading. If that is what was last imported under its id, it is the same row, and replaces that
import without being compared as another table might be (`TestARowThatWasMisreadIsMended`).

A workbook's own id `0007` used to be read as `7`. It keeps that id if its member has imported it from a workbook, and is refused if
another's record shows the row under it (`TestAFormattedID`).

## What is not caught
- Another member's import of the same rows with other options, and at sea of another revision.
- A file with less than half of an earlier import's sampled rows.
- A row whose hashed name, date or position is corrected, which the manual and the summary describe.
