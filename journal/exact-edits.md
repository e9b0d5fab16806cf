# Exact edits: an edit replaces only what its author saw, and an undo takes back only its own

## The problem
Testers found a dozen ways in which an edit vanished in silence, or an undo took too much or too little. Most came from five things that
a commit or a record had no way to say. Three limits held for any answer: old commits keep their meaning and old roots their hashes, a put
reads nothing, and what an edit does to a value depends on those two alone, so that the same commits give the same root in any order.

## The format
A commit's header gets one flag, **exact**, which `atlas` sets on every commit that it signs, copies included. No op is new.

| | Rule | In Go |
|---|---|---|
| **Scope** | A patch, delete or restore may list origins in `_`. It then acts only on the covered sources that have one of them | `Edit.Within(Scope)`. `Edit.Plain` gives any edit's values |
| **Omission** | An exact put or import has a null for every field that it lacks. Its source lists the names that later edits have *answered*. The null is never shown, but is a conflict with any value | `Source.Omits`, `Source.Answered` |
| **Deletes stay** | An exact patch that has a field removes only live marks. One with no field removes all: it is the choice to keep the record | |
| **Idle sources** | A source that is *undone* counts for nothing, unless it is the record's only row and someone has edited it. One that is *behind* an origin counts for nothing while that origin has a source. An exact withdraw makes its row undone, where it removed it, and so does a delete or a restore whose scope says so | `Source.Undone`, `Source.Behind`, `State.ActiveShares` |
| **Copies** | The source of an exact copy is kept even when it is empty. What it has lost, its original and its other copies lose too | `Source.Copy` |

The first four only remove, or add to a set, or are read off the state. The last is a meet of sources that never go away. So roots converge.

## What each need takes
1. **A row whose base isn't aboard.** `atlas` scopes a patch or delete to the sources that it could read, whichever command wrote it. What lies under the row stays
   a conflict. Such a delete also makes the row undone, if that removed nothing, so a record under it shows again, with a `_deleted` conflict.
2. **A removal is a value.** For a put or an import, by omission. A revert writes a displaced null, which needs no format.
   A put thus also conflicts with a field that is added meanwhile, as it can't know whether it removed it.
3. **A position.** No format. `atlas` completes every patch of one coordinate with the other, or with its null.
4. **Agreeing.** No format for the trace: the importer writes `seen` only if the record's active shares are all its own member's imports, and otherwise an import.
   A revert takes away its commit's values wherever they still stand, by scope, even beside or under another's. A row that removed nothing becomes undone.
   What the commit had replaced comes back *behind* the other commit. So reverting both undoes the change, even if the two reverts are made apart.
5. **Other conflicts stay open.** Deletes stay. `resolve _deleted=false` is the empty patch that it always was. Bulk corrections must write no empty patch.
6. **An exact undo.** An undone row shows in nobody else's record, and comes back whole for whoever edited it, at sea as in port. A restored value is credited by its origin: no format.
7. **A copy and its original (K8).** Copies. A rescue or a replay need do nothing, but an edit that was changed by hand is best not written as a copy.
   The rule is by record, so a copy may have only some edits. One direction stays: an edit that saw *only the original* is concurrent with the copy, and is a listed conflict.
   To end that, every removed source of every record would have to be kept. Asking the log instead would drop the copy of a forked commit, whose number another has.
8. **A sheet's cell.** Either commit on the export's root, or patch on the head within the origins that the export had, and those of the sheet's earlier imports.
   `atlas` leaves a scope that an edit has already.
9. **Classifications.** No format. An import that changes anything puts *all* its entries, deletes the rest, and puts one more entry that names its edition.
   A reader takes the edition that this entry shows, and of each other entry only the value of that edition (`State.Values` has each value's origin), or none.
   A revert of the later import then uncovers the other, by 4. Without that entry, a classification is read as before.
10. **K42.** No more format. A value that an import fails to hide now conflicts with its omission, so it is no longer silent.

A revert of a put or an import that removed values still writes its unchanged fields again. Only that gives them back their origin, which decides their credit and whose import may
replace them. Beside a concurrent edit or removal they are a listed conflict.

Whoever asks what a record holds, or who has had a hand in it, must use `State.ActiveShares`, as `Shares` also has idle and empty sources.
