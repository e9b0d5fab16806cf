# A rescue lost the conflict of a field that was unset after a put

**Found by** the tester of the core, in random rescues on real processes, and again by the author of [another fix](rescue-drops-edits-before-a-delete.md).

**How it showed.** A boat put a record, and then unset one of its fields, while someone ashore set that field. Its own `sync` lists a conflict. After a rescue there was none, and the shore's value stood.

**Cause.** Both edits were listed as plain lines, and `commit` folds those into one put, which stores nothing for a field that it lacks.

**Fix.** Such edits get sides (`isPlain`).

**Test.** `TestARescueKeepsTheConflictOfAFieldThatWasUnsetAfterAPut`, which fails without it. The tester's script passes.

**Cost.** That rescue makes several commits, and prints the head's root.

## Replaced by replay
Repair and rescue [copy commits one for one](../replay.md), so the mechanisms above are gone: nothing is set aside, reconciled or listed by sides. That page lists the tests.
