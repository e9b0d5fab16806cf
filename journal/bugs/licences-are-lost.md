# Undoing lost licences

Covers `licences-are-lost`.

**How it showed.** Records had no credit after a wrong import over them was reverted. Undoing a delete across data sets joined their credits, dropped `CC-BY` as a part of `CC-BY-NC`, and cut citations.

**Cause.** Revert passed credits on only for deleted records, and as one credit of bounded length.

**Fix.** Deleted records come back with their own values, and so their own credits. For restored values the revert's message has the credit or, if there are several or some are out of reach, names commits that have them.
It also writes again the equal values of a commit with a credit, so that this credit goes.

**Test.** `TestUndoingKeepsEveryCredit`.

**Cost.** A message may have a line `Credits of:`, and the note of a credit has a new field. Older peers see only a shortened, joined credit.
Each record that the revert restores values to counts for all of those data sets.

## Attempts to break it
**Broken by another path, and fixed.** The records of a rescued import had no credit, as `pending --edits` gave only the edits. Each such line now has its commit's credit, and `commit` ends that side's message with it (`TestARescueKeepsCredits`).
**Cost:** the credit is repeated on each line. A rescued revert keeps only the joined credit in its message, and a record with over 16 MiB of pending edits keeps none.

## Very many data sets
**How it showed.** A message has room to name 100 to 190 commits. After a revert that restored values of more data sets, `export` of its records to a file exited 3, for good.

**Fix.** Commits without edits come before such a revert, and are saved with it. Each names about 190 commits, and the revert names them. A named commit's own names were followed already, so `3d70ca8` reads these credits too.

**Test.** `TestARevertOfVeryManyDataSetsKeepsAllTheirCredits`.

**Cost.** `log` shows those commits. A revert that was made before can't be mended, as its message is signed: undo it, and revert the first commit again. Until then `export -` prints its records.
