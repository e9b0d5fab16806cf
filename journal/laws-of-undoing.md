# The laws of undoing

## The problem
The rule of a revert was checked against two models that restate it, so a fault of the rule was in all three. Testers found such faults with five commands.

## The laws
`internal/db/revert/laws_test.go` plays two members' commands on one record, with the real edits, reverts and merge rule. The commands are put, import, two patches,
delete, an update, a stale sheet, and the undo of any commit. It reads only what a user sees.

| Law | Says | All 15,361 histories of up to four commands | 1,000 histories of nine |
|---|---|---|---|
| Undo all | Undoing all commits since a root, newest first, gives that root's record | Holds | Holds |
| Redo shows | An undo and its redo leave what a query shows | Holds | Holds |
| Redo | They leave the same conflicts and writers too | Holds | 5 break it |
| Redo all | So do the undo of a member's commits and its redo | Holds | 10 |
| Order | Two undos give one result in either order, unless one lists a field or finds nothing to undo | Holds | 5 |
| Apart | Made concurrently, they give one of those results or a conflict | Holds | 1 |
| Apart, listed | Even if one of them lists a field | 43 breaches | 27 breaches |

`TestRunAll_IsEachRevertInTurn` ties `--author` and rescues to reverts in turn, so they need no commands here. `resolve --combine` is a patch.
That `history` agrees with each root has only the cases of `TestHistory_ShowsARevertAsItsRootDoes`.

**A wrong law:** that two undos commute whenever nothing is listed. Undoing a commit that is undone already does nothing, so it matters whether its revert is undone first.

## What they found
In four commands the first run broke "redo" 1,545 times, "redo all" 617 times and "undo all" 146 times.

| Fault | Fix |
|---|---|
| A redone value gave way to an edit that had spared it | [It gets a share that doesn't yield](bugs/redo-drops-a-side-of-a-conflict.md) |
| A row could not be redone once another had come and gone | The marks of undone rows are not compared, and a later revert's are no double |
| A redo ended the conflict of a value with another row's omission | A row that comes back answers no field that it contests now |
| What two commits had replaced waited for ever if they were undone apart | [The undo leaves a trace](bugs/two-undos-leave-the-undone-value.md) |
| Undoing a redo stored a corrected value again, which the next redo showed as a conflict | It leaves out what was corrected since |

**A wrong guess:** that any two deleted records with only marks are alike. A delete at sea leaves such a record too, and the oracle showed a redo undoing it.

## An undo is tried out
Of 4,000 histories, 66 breaches were of the four laws in which nothing is written after the target. They had some eight causes, and each would have been one more
case. But there the right result is known: it is the record before. So `rewrite.go` applies what the cases would write, and if that shows otherwise, writes the earlier record
whole. That left one of the 66. Only a record with a conflict, or something undone, pays for the trial.

**A wrong guess:** that a record is as its target left it if it looks so. A concurrent undo of the row that the target replaced shows nothing, and must outlast this one.

## What is left
`TestKnownBugUndosOfTangledHistoriesBreakALaw` has a shrunk history for each law. Nearly all have a record with several rows, or a revert of a revert, and concurrent
edits. Mostly a conflict comes or goes. But a value that was in conflict can be dropped, and after "redo all" a few show another value. Each fix so far has been one
more case of the rule, and these would be too.

## The model's excuse stays
Without `rewritten`, `test/rowmodel` breaks "no trace" in 5 of its 74,242 histories of up to five commits. In the first, a row is undone, a put removes it, and the put's undo
writes it again. A concurrent put had seen the first row, and can't have seen the new one. The undo knows nothing of that put, so it can't write anything else for its sake. Only a put
that left undone rows in place would do, and [that was rejected](rows-that-hide.md#options-that-were-rejected): it changes the merge rule, and keeps every undone row for ever.

## Other limits that were looked at
- **Undoing a put, and then a later patch of it, leaves the put's value.** The first revert lists that field. Not tried further.
- **An earlier build's revert doesn't pin the field that it empties.** The pin is in that commit's bytes, which can't change.
- **A commit whose parent is collected can't be undone.** The rule needs the record before it, and `history` still has the values. Not tried further.
- **An undone delete can split a haul.** A new record beside a move does the same, and no writer sees that. [A guard in `revert`](splits-are-found-by-reading.md) was built
  and taken out, so the remedy belongs to the search.
