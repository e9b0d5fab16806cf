# The laws of undoing

## The problem
The rule of a revert was checked against two models that restate it, so a fault of the rule was in all three. Testers found such faults with five commands.

## The laws
`internal/db/revert/laws_test.go` plays two members' commands on one record, with the real edits, reverts and merge rule. The commands are put, import, two patches,
delete, an update, a stale sheet, and the undo of any commit. It reads only what a user sees.

The table has the first results. [Later ones](#an-undo-is-tried-out) are below.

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
whole. That left one of the 66. Only a record with a conflict, or a value that waits, pays for the trial. At first any with an undone row did, and the redo of 100,000 rows took 18 s of CPU.

**A wrong guess:** that a record is as its target left it if it looks so. A concurrent undo of the row that the target replaced shows nothing, and must outlast this one.

## A record stays whole
The laws excused any undo that listed a field, and so hid the worst. A new one, "whole", says that a field which every row has is never missing after two undos. It was
broken in 181 of 5,000 histories, some of [three commands](bugs/two-undos-empty-a-field.md). Of 3,000:

| Change | Histories that break it |
|---|---|
| A value that waits behind a sheet comes back when that is undone | 100 |
| An undo beside a rival leaves a trace too | 56 |
| A trace is idle once its commit is redone; the undo of a whole write brings back what waited; and an undo writes again a rival that its target had replaced | 37 |
| To fill any empty field from whatever waits | 6 fewer. Rejected: it freed a null too, and is a guess |

## What is left
`TestKnownBugUndosOfTangledHistoriesBreakALaw` has a shrunk history for "order" (5 of 3,000), "whole" (37) and "apart, listed" (56). One of 3,000 breaks "undo all" by a
needless conflict over the record's deletion. Most of "whole" undo a row from under a patch, which lists the patched field, and then the patch. The value that the
earlier row had is then in none of the three states that an undo reads, and the field is left empty, and listed. To leave the patch's value instead would be wrong
wherever that row lacks the field, and nothing tells the two apart. The first undo would have to put the value behind the patch.

In a record whose row is undone, and so has a conflict over its deletion, a trace would count, so two undos that are made apart leave none.
That takes only four commands.

A sheet's undone rival is another: what the sheet had spared waits behind it, where it should be in conflict with it. Only the sheet's commit says what it spared.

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
