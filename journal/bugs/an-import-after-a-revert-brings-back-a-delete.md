# An import brought back a record whose deletion a revert had put back

**Found by** the tester of [the fix before it](restored-importer-brings-back-a-removed-field.md). The second case, which needs no restore, was found by the author of this one.

**How it showed.** A member imported a wrong file and reverted it, and its folder was restored from before that. The usual file then brought back a record that another member had deleted,
with no conflict, and hid another's patch behind one. On any folder, the wrong file again brought that record back with no conflict.

**Cause.** On catching up with a revert, the log forgot the row that stood again. And an import took any revert's delete for its own to replace, even one that stood for another member's.

**Fix.** If the revert names the import that last wrote the row, the log keeps the earlier row, as a folder that was not restored does (`undoneBy`).
Otherwise a delete over an earlier row counts as restoring, and an import contests a delete that does.

**Tests.** `TestTheSameFileChangesNothingInAFolderThatWasRestoredFromBeforeARevert` and `TestAnImportContestsADeleteThatARevertHasPutBack`, which fail without it.
`TestNoRowStandsInARestoredFolderOnceTheFirstImportIsReverted` guards against keeping too much. The tester's script passes.

**Cost.** Catching up with a revert reads the import that it names, and that writer's later ones. A restored folder doesn't know whose values a revert put back, so where it writes a row it errs towards a conflict:
for the reverted file again, and after a revert that was undone and made again. If the revert left a later edit alone, the earlier row is left out, where another folder would contest that edit.
