# Six limits of merging, importing and undoing

*This was written during [a trial](trials/faster-calls.md), whose page says which of these fixes are in the product.*

The known issues listed these as chosen behaviour, with no proof that a fix was out of reach. Looking for the proofs showed that one was partly a bug, and that
another could at least be noticed. Both are mended. What remains of each has a test that is expected to fail.

A proof is two runs that are the same for whoever must decide, and that need different answers. It takes these as fixed:

- **Roots keep their hashes.** A state's bytes, its `conflict` flag and the range of conflicts are all hashed. So [the merge rule](../docs/format.md#the-merge-rule) is fixed too.
- **A put or an import works at sea,** without its record. A command waits for no peer that may be at sea.

The first, second, third and sixth below are limits of that merge rule, and not of every possible one. A new kind of edit could narrow them, for new commits only, at the price of a third rule beside
the two that every peer applies for ever. Each says what that would take.

## A field that a put leaves out
`TestKnownBugAFieldThatAPutLeavesOutStaysBesideAConcurrentWrite`

A puts `{x}`, and B sets `y`. C then sees both, and patches `z`.

| Run | Needs |
|---|---|
| 1. B had not seen the put | A conflict between `y` and its removal |
| 2. B had seen it | None |

The put's source has `x` and a stamp in both, and B's has `y`. They differed only in the put's live mark, which C has removed. So the two states have the same bytes, and no way of reading a state lists just one.
To store the difference would change the hash of every root that has such commits. Nor can the put write a null for `y`: a put has no nulls, and one that is made at sea doesn't know that the record has that field.

Two concurrent puts do leave two stamps. But their state is hashed with no conflict for that field, and `conflicts` at a root is that root's hashed range.

**The default keeps the value.** That field is then as if the put had come first, so no value is lost. A patch that unsets the field does write a null, and gets a conflict.
A new kind of put could keep a null for all fields that it lacks. Each later patch would then have to note in that source which fields it has answered.

## A revert beside a put
`TestKnownBugARevertBringsBackAFieldThatAConcurrentPutRemoved`

A put has changed `y` from 1 to 2. A reverts it at sea, while B puts the record without `y`.

A can't tell this from the run in which B does nothing, where `y` must be 1 again. So it writes that value, under its own dot. B's parent doesn't cover that dot, so B's put can't remove it, and the rest is the limit above.

If the undone commit had left `y` equal, the revert could leave it unwritten, and B's put would remove it. `5e6d719c` did so. But the value then stays the undone commit's, as only writing it again gives it its earlier origin.
Let another member have written `y`, and let the undone commit be an import with `--replace`. Its member's next import lists that writer, and so replaces the other's value with no conflict. That loses a value, to save a removal.

**The default keeps the value,** and if an import had written it, lists it as a conflict. Restoring a put's source with an import's stamp would list that one too. It was not built: it does nothing for a value that a patch wrote,
and an import's stamp also displaces values and contests columns, so a revert would make conflicts that the record had not had.

## The 256 hiders
`TestKnownBugAnImportDoesNotHideWhat256NewerOnesHadHidden`

257 boats each import a row without `y` over a record that has it, at sea. All but one withdraw their imports. `y` should be hidden, whichever that one is.

The source of `y` keeps the 256 greatest writers, and those bytes are hashed. A withdrawal takes no hider away. However the boats draw their writers, one has the least, and the run in which that one's import stands has no hider for it.
Its state is then, byte for byte, that of the run in which that boat had never seen `y`, where `y` shows. No boat can write a null instead, as none knows the record.

**The default shows the value,** so none is lost, and one that the import has too is in conflict. Writers start with their day, so the newest imports are those that count.
A rule without the bound would let [one small upload](sources.md#decisions) store millions of hiders in a record.

## A restored folder
`TestKnownBugARestoredFolderLeavesOutARowThatItsMemberHadChanged`

A folder imports a row with `n` = 1, and an image of its disk is taken. Later that image is booted at sea, and imports the same row.

| Run | Needs |
|---|---|
| 1. Meanwhile its member had imported `n` = 2 | The row is written, or the member's last word is lost |
| 2. Meanwhile another member had corrected it to 2 | The row is left out: the same file again changes no record (promise 33) |

The folder has the same bytes in both, and hears nothing. To refuse in both is to refuse the same file at sea after every reboot. A station in reach doesn't end that, as the other import may be pending on another boat.

Nor can the next sync write the row. In a third run the image imports first, and the original, which is still in use, imports 2 afterwards. That needs 2. The commits differ from those of run 1 only in their times, and clocks may be wrong.

**The default leaves the row out, and is not silent.** The file still has the row, while writing it would displace others' corrections. Once the head has two imports or reverts of one member that had not seen each other, `sync` and `status` say
to import the latest files again, which then writes the row (`TestRestoredFolder_IsToldToImportAgain`). The warning needs no stored key: the ledger's last note already lists what it had not seen. So the member's next import or revert ends it.

An import in port could also ask for the newest root, and refuse. That was not built. It adds a call to each import that leaves a row out, or a wait for one at sea, and makes the result depend on more than the head and the file.

## Rows of folder version 1
It is [now refused at sea](bugs/anothers-old-rows-are-doubled.md#at-sea).

Those builds made some ids of the event's date, where later ones take the row's. The import looked for such an id only among its own member's imports, so another's rows were doubled. **In port that was a bug.**
The import now reads the record under the old id too, and refuses the file if that may be the row (`TestOldID_OfAnotherMembersImport`).

To refuse for any live record there would be wrong, as a like row of that event with no date of its own has that id today. So the record must have no import's stamp, and must have the row's year, month and day, or any of those and an edit since.
It costs one more read for each new row that has two ids, and nothing for other files.

At sea, with that record out of reach:

| Run | Needs |
|---|---|
| 1. Another member has imported the file with such a build | A refusal, or the old ids |
| 2. Nobody has | The rows are added, under the ids that every later build gives them (promise 99) |

The boat holds only the hash of the subtree in which the runs differ, and an old commit doesn't say which build made it.

**The default adds the rows,** and counts them as unchecked. Nothing is overwritten, and `revert` takes them back. To refuse would stop every such logbook at sea, in atlases that never had such a build too.

## An edit of a withdrawn row
`TestKnownBugAnEditOfARowThatIsUndoneAtSeaKeepsOnlyItsOwnFields`

A boat imports a row at sea, swaps, and reverts the import. Its id is out of reach.

| Run | Needs |
|---|---|
| 1. The shore has another member's record under that id | That record shows as it did, with nothing of the row |
| 2. It has none, and the other boat patches the row | The patched record has the row's other fields |

The boat writes the same edit in both. A delete or a restore removes every mark that it covers, so in run 1 it deletes the other's record, or else writes a live mark, which keeps the row alive where the shore has none.
Only removing the row's own source serves. What an edit does to a value depends on nothing but those two, so it removes that source in run 2 as well.

**The default spares the other's record,** and is not silent. The patch's values stay, and the record is listed with a `_deleted` conflict (`TestWithdraw_BesideAnEditIsAConflict`). In port the revert reads the record, and keeps the row's fields.
A new kind of withdrawal could hide the source in place of removing it, and every undone row would then be stored for good.
