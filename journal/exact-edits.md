# Exact edits: an edit replaces only what its author saw, and an undo takes back only its own

## The problem
Testers found a dozen ways in which an edit vanished in silence, or an undo took too much or too little. Most came from things that
a commit or a record had no way to say. Three limits held for any answer: old commits keep their meaning and old roots their hashes, a put
reads nothing, and the same commits give the same root in any order.

## The format
A header gets two flags: **exact**, and for a copy **stays**. No op is new. [The format](../docs/format.md#the-merge-rule) has the rule in full.

| | Rule |
|---|---|
| **Scope** | A patch, delete or restore may list origins. It then acts only on the covered sources that have one of them |
| **Omission** | An exact put or import has a null for every field that it lacks. Its source lists the names that later edits have *answered*. The null is never shown, but is a conflict with any value |
| **Deletes stay** | An exact patch that has a field removes only live marks. One with no field is the choice to keep the record |
| **Idle sources** | An *undone* row counts only for an edit that has no other record. A value *behind* a rival counts only once that is undone |
| **Copies** | A copy's source is kept even when it is empty. What it has lost, its original and its other copies lose too |
| **Credit** | A restored source names the commit that has its credit |

All but one only remove, or add to a set, or are read off the state. That of copies is a meet of sources that never go away. So roots converge.

## What each need takes
1. **A row whose base isn't aboard.** `atlas` scopes a patch or delete to the sources that it could read, whichever command wrote it. Such a delete also leaves the row
   undone, if that removed nothing, so a record under it shows again, with a `_deleted` conflict.
2. **A removal is a value.** For a put or an import, by omission. A revert writes a displaced null, which needs no format.
3. **A position.** `atlas` completes every patch of one coordinate. An exact put or import of one writes a null for the other.
4. **Agreeing.** The importer writes an import in place of a `seen`: no format. A revert takes its commit's values from beside another's, by scope.
   What both had replaced comes back behind the other. What the other had never seen comes back as a conflict.
5. **Other conflicts stay open,** as deletes do.
6. **An exact undo,** by undone rows and credits.
7. **A copy and its original (K8),** by copies. The rule is by record, so a copy may have only some edits.
8. **A sheet's cell** is a patch on the head, within the origins that its export had.
9. **Classifications.** No format: an import writes all its entries and names its edition, and a reader takes only that edition's values.
10. **K42.** No more format. A value that an import fails to hide now conflicts with its null (`TestImportBeyondTheHidersIsAConflict`). It is still shown.

## Options that were rejected
| For | Option | Why not |
|---|---|---|
| A put's removal | Turn each covered value into a null | A concurrent patch removes that too, so the result depends on the order |
| | List the writers that have seen the put | 13 bytes for each, against 2 for a field |
| The new rule | A flag in each edit, or new ops | Every reader of a put would have to strip it, and only one op was free |
| A scope | "Only what is pending" | That changes when a commit is copied |
| Two equal commits | Write the other's value again | Two reverts made apart then keep both values |
| | Bring the old value back as a conflict | One revert would then contest the other's whole bulk correction |
| Keeping an undone row | A third state, set by the empty patch | It would also wake rows that lay idle over another record |
| A deleted row's mark | The row's own origin | Built. The delete then vanished beside a concurrent row, in 2 of 200 random histories |
| A revert's unchanged fields | Leave them unwritten | They would keep the undone commit's origin, and with it its credit and its member's right to replace them |
| | Write them so that they yield to any other value | That hides a true conflict. So they are written, and are a listed conflict beside a concurrent edit |
| K8 | Ask the log whether the original has come | A fork's other commit has its number, and the copy would be dropped |

## Wrong guesses
- **That a copy and its original always have the same values.** A clone of a writer can commit in the same millisecond, and a rescue's file can be edited.
  An old test lost such a value. So a copy keeps a digest of each field that it loses, and acts only on sources whose values it had.
- **That three states are enough for a revert.** They don't say whether a rival had seen the value that comes back. It now looks up the rival's parent.
- **That a rival which is gone was undone,** and **that an edit of an undone row always answers a field of it.** Both made bugs, whose accounts link here.
- **That a row deleted at sea can be read as deleted.** The oracle refused that. A read by id now needs what lies under it, and [so may a query](rows-at-sea.md).
- **That the mark `07` was free.** Its low bits are those of an amendment. The sums caught it.

## What it costs
A boat imported 100,000 generated records, patched two fields in a fifth of them and reverted that, with a sync after each. Seeds 1 and 2, one station, no collection.

| Step | Sent by the boat, bytes | The station's folder grows more, by |
|---|---|---|
| Import | 5,234,000 to 5,235,000, as before | 0.13 bytes a record |
| Patch | 14,600 to 14,800, as before | 24 bytes a patched record |
| Revert | 32,800, as before | 160 to 200 bytes a record |

A state of one put or import is no longer than it was. Its first patch adds 2 bytes, and 2 for each Darwin Core field. A rescued edit leaves 40 to 45 bytes for good,
and 4 for each field that it loses. A row that is withdrawn at sea is now stored. Time was not measured, as the machine was busy.

Users pay in conflicts: a put or a corrected row now conflicts with a field that another member adds meanwhile, as it can't know whether it removed it.

## What is left
- An edit that saw *only an original* is concurrent with its copy, and a lost commit that has no copy is with all later copies. Both are listed conflicts.
  To end the first, every removed source of every record would have to be kept.
- [A redone row conflicts with corrections](bugs/redo-or-keep-conflicts-with-corrections.md), and [an edit may revive a later row than it saw](bugs/second-undo-leaves-a-silent-stump.md).
  [Names of rows](rows-that-hide.md) have ended both.
- A value that counts as its rival is undone is idle again if the last undone source of that rival is removed. Only a random state has shown that (`TestRandomEdits`, seed 639).

## How it is checked
The random tests of `record`, `settle` and `atlas` draw old, inexact and exact commits, with scopes, rivals and copies, and demand one state by any order of applying and merging,
crowded or not. `test/editmodel` states the revert a second time, and the checker's judge has the nulls and the positions. `test/editcheck` knows only the promises.
`TestEditsOfFolder7` demands the very root that the build before gave to the same pending commits.

Tests that asserted the old outcomes were changed:

| Change | Tests |
|---|---|
| One more conflict, with a null | `TestRepair_PatchOfALostRecord`, `TestRescue_Stories`, `TestSides`, `TestOldCorrectionConflictsWithARemoval`, the two of `correctsOnACollectedRoot`. `TestResolve` and `TestResolvingReplacesOnlyWhatALongListHad` give their puts the field instead |
| A revert takes its side out of a conflict | `TestUndo`, `TestUndoingOneSideOfAConflictKeepsTheOther`, `TestARevertLeavesAFieldThatAPutRemovedBesideOtherEdits`, `TestRevertLeavesAloneWhatAnotherMemberHasWritten`, `TestRevertUndoesNoMoreThanWasNamed`. `TestUndoOfAnyCommitRestoresOrLists` and `CheckRevert` now demand that no other's value goes, by origin |
| Nothing comes back beside a copy | `TestJournalGap_OriginalsBesideCopiesBringNothingBack`, and one of the oracle's sequences. Four more of those have the other new outcomes |
| An undone row is idle | `TestGiveUp_DestroysNoValueThatNobodyHasReplaced` takes a value that a delete had seen as kept if it is stored undone. `CheckImport` lets an import hide one. `checkResolving` lets other conflicts change in a state with idle sources or copies |
| Set-up only | `TestRevertInPartsIsUndoneWhole` reverts puts, as an import that removed nothing is now undone without its rows. The checker's hostile station signs exact commits |
