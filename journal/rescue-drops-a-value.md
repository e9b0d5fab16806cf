# A rescue dropped concurrent values

Covers `rescue-drops-a-value`, `rescue-after-swap-drops-an-edit`, `rescue-drops-a-concurrent-edit`.

**How it showed.** After `pending --edits` and `commit --root`, one side of a conflict aboard was gone, or another member's value that the edit had never seen. Imported rows replaced others' records.

**Cause.** All pending edits became one commit on one root, in which later lines replace earlier ones.

**Fix.** Where a record's edits are not one plain series on the base, `pending` lists what is left of each, with its side, its root and, for an import, the writers that it replaces.
`commit` makes a commit for each side and root, in one save. Other lines are as they were.

**Test.** `TestARescueKeepsConflicts`, `TestARescueKeepsTheConflictsOfARecordWithVeryManyEdits`, and `TestNoCommandMakesAValueVanish`.

**Cost.** Lines of edits have a new optional key, `rescue`, which older builds refuse. Each side is a new writer. A rescue of several sides returns a root that `revert` refuses; its commits are in the log.
An edit on an older root needs that root. A record with over 16 MiB of pending edits is rescued as a put of what it shows, and its conflicts aboard.
