# Revert undid a later write of the same value

**How it showed.** A boat imported three versions of a row, of which the last two had the same name, and reverted the second. The name went back to the first, and was not listed, although the third import had written it since.
So it was for the same patch twice, and a revert of the first.

**Cause.** A revert passed over any later value of its own member's that equals the one to undo, so that commits can be undone one after another, newest first.

**Fix.** Such a value now counts as written since, unless its commit is a revert, or may have been undone itself (`atlas/rewritten.go`). Only its message tells a revert, so that now always has `Revert ROOT` in it.

**Test.** `TestARevertLeavesAValueThatALaterCommandWroteAgain`.

**Cost.** For such fields, a revert reads the messages of the record's later commits. If it can't, it leaves them alone and lists them. So it does after a revert that an older build made with `-m`. A patch that was made twice must be undone by hand: the second changed nothing, and the first has been written since.
`(Revert ROOT)` now [follows](revert-moved-the-members-message.md) the text of `-m`.

## An import that agreed with another's edit
A boat's import was in conflict with another's patch, and its next import had the patch's value. Reverting that left the field, as "written since", though nothing had been.
Found by the promise checker. The patch's value is still there, and to patch the earlier import's back would replace it. At first only the words were changed (`agreed.txtar` in `cmd/tidewater`).

**Fix.** An import can bring the conflict back, as it displaces what a patch replaces. So if the record has not been touched since, the revert imports what it showed before (`importAgain`). It has a writer of its own, as an import removes its writer's values.
Three things went wrong on the way, and have tests. The member who made the patch would have removed it. The import before could not be undone next. And undoing that revert by a patch made the other member's value one that the next import replaced, so that is an import too.

**Test.** `TestUndoingAnImportThatAgreedWithAnEditBringsTheirConflictBack`, and the three that follow it in `undo_test.go`.
In 1,500 throw-away seasons of imports and reverts over another's patch, its value was gone at some step in 372, and in 392 before the fix. That happens when a revert that has written it is undone, as it did in the only two that are new.

**Cost.** Such a revert writes all fields of that record, so it conflicts with a concurrent edit of any, as the import did.

## Attempts to break it
In 500 throw-away seasons of imports that were undone newest first, and redone, as many records were left alone as before the fix.

## Attempts to break it
A throw-away test made two to four random puts, patches, deletes and imports of a record, and reverted them newest first: 60 times each in port, at sea, and with a sync after every step, with and without a message.
Chains with a commit that changed nothing were not judged, as [the cost](#revert-undid-a-later-write-of-the-same-value) covers them.

**Broken, and fixed.** The first fix took a revert with `-m` for one only if it changed the value. But undoing an import with a licence writes all of its fields. So after two such imports, the revert of the first left the records, as "written since".
That was 4 of each 60 with a message, and is none now (`TestImportsWithALicenceAreUndoneInTurnWhateverTheMessage`). With processes, two versions of a sample archive were then undone with `-m`, and no record was left.

**Broken, and fixed.** A value that was changed and then written back by hand passed for a revert's, and so did one whose message had "Revert " in it, and two fields that two patches had written again (`TestARevertLeavesAValueThatWasWrittenBackByHand`).
Likewise, reverting an import a second time deleted the records of a later import of that file. `TestARowCountsAgainIfItsFirstImportIsUndoneAfterASecond` relied on that, and was [changed](changed-tests.md#the-tests-of-rescues-ids-and-reverts).

## A revert of another edit hid the later write
**How it showed.** A member wrote `x=2` twice, wrote `y` and reverted that, and reverted the first write. `x` went back, and was not listed. So it did if the second write had been undone and redone. Found by a reader of the fix above.

**Cause.** A revert doesn't write the fields that its commit left as they were, so those keep that commit's dot. Such a commit passed for undone once any revert had written to the record.

**Fix.** A revert that has not been undone must also name that commit, or its import (`atlas/undone.go`). Each revert writes over the last, so they are looked for among the commits since the one to undo. This only adds a condition, so it replaces no value that was left before.

**Test.** `TestARevertOfAnotherEditDoesNotHideThatAValueWasWrittenAgain`, `TestAValueIsWrittenAgainOnceTheRevertOfThatIsUndone`. `TestCommitsThatRepeatAValueAreUndoneInTurn` shows that chains still work, on a station, in port and at sea.

**Cost.** Only for such a record: the revert reads two logs, and the heads of the newest 1,000 runs since. If the revert that it looks for is older or out of reach, the field is left alone and listed.

[A later fix](revert-undoes-later-deletes-and-removals.md) follows each field back, and no longer needs a revert's value in the record.

## Still open
An import that agreed with an edit is not undone in that field if its record has been written since (`TestKnownBugAnImportThatAgreedWithAnEditStaysIfItsRecordWasWrittenSince`), or is crowded, or has over 128 KiB. The field is listed, and no value is lost.
Of the edits that a commit can have, a patch would replace the other edit's value, and an import writes every field, also those that were written since. Promise 59 forbids both.
A second commit, on the root before that edit, could make the conflict. But that root may be collected, and a revert is one commit, which can itself be undone.
