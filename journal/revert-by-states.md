# Revert decides by three states of a record

## The problem
A revert must undo one command and nothing that was written since. At `5e6d719c` it wrote ordinary patches, so a value that a revert had brought back
looked like any later write. To tell them apart it read the later commits: their messages, to find other reverts, and the record as each had found it.
That was 1,260 lines in five files. Five known issues remained, and two fixes for them had been taken back for losing edits in silence.
Its cost also grew with history, up to limits of 1,000 runs and 20,000 edits, beyond which it gave up on fields.

A second mechanism grew from the rule that an import which changes nothing makes no commit. It printed the root of the commit before it, so boats, swaps,
witnesses, pings and catching up all passed on lists of such roots. [That could not be made right](bugs/revert-undoes-another-commit.md).

## What was built
Every import and revert makes a commit, so the lists are gone: about 700 lines, and three protocol methods.

A value keeps its **origin** when it is restored or copied. So `internal/db/revert` reads a record before the target, after it and at the head, and compares
each field's set of (origin, value, displaced). No later commit is read. `undo.go` has the rule, as a pure function:

1. If the stamps or marks are not as the target left them, the record stays whole.
2. So it does if the target created, deleted or revived it, and any field is not.
3. A record that the target created gets a delete mark with the target's origin.
4. Otherwise the marks come back, and each changed field that is still as the target left it.

What is restored for another member's target is pinned against imports. A crowded record is compared by its marks and one digest, so only its delete can be undone.

## Choices
**What is listed.** The rule compares origins, but people see values. Listing by origin names every field of a put, even those that it didn't change, and
names every record when a revert is given twice. So a field is listed only if the target changed its values, and they are not back. That is also what lets the
same revert in port list nothing that was already undone at sea.

**No edit where nothing comes back.** The rule could restore the marks alone. That changes nothing, but makes a conflict with a concurrent delete, so it is left out.
`seen` is answered only for the member's own imports, as no other ledger reads it.

**Puts from before stamps.** Such a put leaves no trace of a field that it removes, so three states can't show that it removed the field again. If a record has no stamp and
none of the target's values remain, a removed field is left and listed.

**At sea.** There are three ways, tried for each record in turn:

| The record | The revert |
|---|---|
| is aboard at all three roots | is as in port |
| shows a pending Add, and the target is a patch, delete or put of it | restores from what shows. The target had itself removed whatever was hidden in those fields, and that doesn't come back |
| is a new row of the member's own import, not edited since | withdraws it |

Without the second, adding a record on the page, correcting it and pressing Undo would have stopped working at sea, as Add writes an import.
It held for the rows of files too, until that [was seen to lose edits](edit-oracle.md#what-it-found). Any other record is listed for port.
If that leaves nothing to do, the revert exits 3 and makes no commit, as it always has: a script must not take that for an undoing.

*A wrong guess:* that a withdrawal is always readable at sea, because the boat skips it together with its import. It can uncover an earlier patch of that id, whose record
the boat let go of once the import hid it, or meet a patch that came while the revert ran. Every query reads all pending edits, so one such record would stop them all until port.
The first try checked for later edits under the write lock, which missed the first case. Now one rule covers both: `Snapshot.ReadableAfter` asks the reading code itself,
and is asked again under the lock. That also made it needless to demand that the import be pending.

**With a timeout,** finding out that no station answers takes all of it. So a boat first reads what is aboard, and asks only at the first record that is not.

**Which roots are taken.** The only station of an atlas used to print the settled root of an import, and people tag its head. So a settled root still stands for
its newest commit, if that is a station's import and has seen all the others. On any other member the same root may have come from a sync, so there the refusal names the
commit instead. No note is stored. In the other direction, that station reads and shares the commit's root as the settled one (`SettledImport`). Otherwise a query at the printed root
would sort the whole import, and would fail once the root before it was collected.

## Measured
`tools/gen` made a million records of 670 bytes. The boats were new for each revert, and reached one station over loopback, through a proxy that counted bytes.
The machine had 32 cores and a load of 20 to 60 from other work, so times are rough; bytes are not. Ranges are of three runs, and single figures of one.

| Revert of | `5e6d719c` | Now |
|---|---|---|
| Ten patches, on a boat | 0.10–0.11 s, 45 MiB, 144 kB down; its sync sends 2.5 kB | 0.12–0.19 s, 56 MiB, 144 kB; 2.5 kB |
| Ten puts that dropped a field, after 21,000 later edits in 100 syncs | 2.0–2.6 s, 96 MiB, 7.5 MB down | 0.08–0.09 s, 55 MiB, 148 kB |
| An import of a million new rows, on the station | 228–240 s, 574 MiB, 18 MB stored | 8–13 s, 577 MiB, 1.8 MB |
| An import that added a field to a million rows, on the station | 48–62 s, 569 MiB, 29 MB stored; settling 4–5 s | 16–26 s, 581 MiB, **101 MB**; settling **7–24 s** |
| The same with `--replace`, by another boat | 77 s, 570 MiB, 81 MB up and 169 MB down; its sync sends 0.17 MB | 36 s, 579 MiB, the same bytes; its sync sends **52 MB** |

Deciding on a batch in parallel took the third and fourth rows from 23 s and 41 s.

**The price** is in the last two rows. A whole write gives every field a new origin, so its revert carries whole rows, and costs as much to hand over as the import did (52 MB).
The old revert sent only the field that differed. For the same reason a revert of a put or import now meets a concurrent edit of any field of that record, as the put or import would:
a patch becomes a conflict, and a put's removal of a field is a conflict if an import had written it, and otherwise loses.

## Tests that were replaced
| Test | By | Why |
|---|---|---|
| `TestUndoingWhatWroteNothingUndoesNothing`, `TestNoPeerUndoesTheCommitBeforeAnImportThatWroteNothing`, `TestEveryStationKnowsTheRootOfAnothersImportThatWroteNothing`, `TestASwapTellsOfAnImportThatWroteNothing`, `TestASyncThatGetsNowhereTellsOfAnImportThatWroteNothing`, `TestAnothersCommitIsNotUndoneWithoutTheWitnesses`, `TestAnEmptyDiskGetsBackTheRootOfAnImportThatWroteNothing`, `TestAStationThatRetiresHandsOnTheRootsOfImportsThatWroteNothing`, `TestADiskThatLacksOnlyTheRootOfAnImportThatWroteNothingIsKnownToBeOld` | `TestRevertOfAnImportThatChangedNothing`, `TestRevertRefusesTheRootOfASync` | Such a root is now taken, and must undo nothing: after a swap, without witnesses, a lost disk or a retirement |
| The 13 tests of `directory/idle_test.go`, `TestAnotherBoatsIdleRootsTakeNoneOfTheReserve` | The same | They tested only the storing and copying of the lists |
| `TestKnownBugAnotherPeerUndoesTheCommitBeforeAnImportAtSeaThatWroteNothing` | `TestRevertOfAnImportThatHasNotArrived` | Closed |
| `TestKnownBugAnImportThatAgreedWithAnEditStaysInThatField` | `TestRevertOfAnImportThatAgreedWithAnEdit` | Closed |
| `TestKnownBugARevertAtSeaLeavesARemovedFieldBesideAnothersPatch` | `TestRevertAtSeaBringsBackAFieldBesideAnothersPatch` | Closed |
| `TestKnownBugARevertPassesOverTheRevertOfACommitThatNobodyKnows`, `TestOnlyTheMarkTellsARevert` | `TestRevertTakesNoMessageForARevert` | Closed; no message is parsed |
| `TestKnownBugUndoingACreationNeedsTheRootsOfCommitsThatWereUndone` | `TestRevertNeedsNoRootOfALaterCommit` | Closed |
| `TestKnownBugAnImportAfterTwoWereUndoneMakesAConflict`, `TestKnownBugAnImportContestsItsMembersOwnReverts` | `TestRevertOfTwoImportsLeavesNothingForTheNextToContest` | Closed |
| `TestUndoingAResolutionListsTheConflictThatItEnded` | `TestRevertOfAResolutionBringsTheConflictBack` | The conflict comes back, and so is not listed |
| `TestUndoingAnImportThatAgreedWithAnEditBringsBackNoFieldThatAPutRemoved` | `TestRevertBesideAPutContestsTheFieldThatItRemoved` | **Weaker:** the field may be back, but only as a conflict. See the price above |

These kept their names:
- `TestUndoingAnImportKeepsAConflictThatItLeftAsItWas` demands that the field be restored, where it was listed.
- `TestARevertThatTakesItselfToBeAtSeaReadsNothingFromTheShore` reverts a patch, as an empty import has nothing to read.
- Two tests of restored boats asked whether a row came again by comparing roots. Those always differ now, so they check the values.
- `TestNoCommandMakesAValueVanish` demands that undoing the same file again change no record, where it demanded no commit.
- `TestNoReaderBelievesTheTreeOfACommitsParent` gives `Anyway`, as its forged commit has no header.
- The checker's `reverts` drill allowed exit 0 or 2 for an import that changed nothing, and now demands 0 and a commit of its own. The judge also holds an import's root to "same commits, same root".
  Reverts are still only in drills, and not in the random traffic: the judge knows a commit by a record that it adds, and a revert can add none.

## The second way of undoing at sea was taken out
An edit of a record that was added at sea used to be undone from what showed. The random test found what that costs: if the shore has the id too, the edit has removed
that member's hidden value, and the undoing came back without it, with exit 0. Ids are typed by people, so they can meet.

I dismissed limiting it to ids that look random, in the wrong belief that the page makes none. It does, unless an id is typed, so that remains a way to give such records the undoing back. Listing the record for a second revert in port fails, as the first has by then written the field.
So such an edit now waits for port, like that of any imported row, and the code for it is gone. For a record with one of its own random ids, the page puts the earlier values back as an ordinary edit, and says so.
`edits_of_a_new_row` became three tests that expect exit 3 at sea and the whole undoing in port, the known bug's history is a named sequence, and the random test no longer avoids it.
