# Undoing lost licences

Covers `licences-are-lost`.

**How it showed.** Records had no credit after a wrong import over them was reverted. Undoing a delete across data sets joined their credits, dropped `CC-BY` as a part of `CC-BY-NC`, and cut citations.

**Cause.** Revert passed credits on only for deleted records, and as one credit of bounded length.

**Fix.** Deleted records come back with their own values, and so their own credits. For restored values the revert's message has the credit or, if there are several or some are out of reach, names commits that have them.
It also writes again the equal values of a commit with a credit, so that this credit goes.

**Test.** `TestUndoingKeepsEveryCredit`.

**Cost.** A message may have a line `Credits of:`, and the note of a credit has a new field. Older peers see only a shortened, joined credit. There is room for about 100 commits; beyond that, exports say that their credits may be incomplete.
Each record that the revert restores values to counts for all of those data sets.

## Attempts to break it
**Broken by another path, and fixed.** The records of a rescued import had no credit, as `pending --edits` gave only the edits. Each such line now has its commit's credit, and `commit` ends that side's message with it (`TestARescueKeepsCredits`).
**Cost:** the credit is repeated on each line. A rescued revert keeps only the joined credit in its message, and a record with over 16 MiB of pending edits keeps none.
