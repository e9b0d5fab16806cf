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

**A fix that was taken back.** An import can bring the conflict back, as it displaces what a patch replaces. So c6f76a7 had the revert import what the record showed before, if that had not been touched since.
The tester of that fix found two silent losses, each worse than a field that is left and listed:

- An import writes every field. So the revert brought back one that its commit had never changed, and that another member's put had removed meanwhile. A put stores nothing for such a field, so there was no conflict.
- A restored folder took that revert for an import of its own. Its next row with that id then replaced another member's record, where it should have been refused.

**Test.** `TestUndoingAnImportThatAgreedWithAnEditBringsBackNoFieldThatAPutRemoved` and `TestARestoredBoatDoesNotTakeItsRevertOfAnothersImportForItsOwnRow` fail with that fix. The first case is [open](#still-open) again.

## Attempts to break it
In 500 throw-away seasons of imports that were undone newest first, and redone, as many records were left alone as before the fix.

## Attempts to break it
A throw-away test made two to four random puts, patches, deletes and imports of a record, and reverted them newest first: 60 times each in port, at sea, and with a sync after every step, with and without a message.
Chains with a commit that changed nothing were not judged, as [the cost](#revert-undid-a-later-write-of-the-same-value) covers them.

**Broken, and fixed.** The first fix took a revert with `-m` for one only if it changed the value. But undoing an import with a licence writes all of its fields. So after two such imports, the revert of the first left the records, as "written since".
That was 4 of each 60 with a message, and is none now (`TestImportsWithALicenceAreUndoneInTurnWhateverTheMessage`). With processes, two versions of a sample archive were then undone with `-m`, and no record was left.

**Broken, and fixed.** A value that was changed and then written back by hand passed for a revert's, and so did one whose message had "Revert " in it, and two fields that two patches had written again (`TestARevertLeavesAValueThatWasWrittenBackByHand`).
Likewise, reverting an import a second time deleted the records of a later import of that file. `TestARowCountsAgainIfItsFirstImportIsUndoneAfterASecond` relied on that, and was [changed](../changed-tests.md#the-tests-of-rescues-ids-and-reverts).

## A revert of another edit hid the later write
**How it showed.** A member wrote `x=2` twice, wrote `y` and reverted that, and reverted the first write. `x` went back, and was not listed. So it did if the second write had been undone and redone. Found by a reader of the fix above.

**Cause.** A revert doesn't write the fields that its commit left as they were, so those keep that commit's dot. Such a commit passed for undone once any revert had written to the record.

**Fix.** A revert that has not been undone must also name that commit, or its import (`atlas/undone.go`). Each revert writes over the last, so they are looked for among the commits since the one to undo. This only adds a condition, so it replaces no value that was left before.

**Test.** `TestARevertOfAnotherEditDoesNotHideThatAValueWasWrittenAgain`, `TestAValueIsWrittenAgainOnceTheRevertOfThatIsUndone`. `TestCommitsThatRepeatAValueAreUndoneInTurn` shows that chains still work, on a station, in port and at sea.

**Cost.** Only for such a record: the revert reads two logs, and the heads of the newest 1,000 runs since. If the revert that it looks for is older or out of reach, the field is left alone and listed.

[A later fix](revert-undoes-later-deletes-and-removals.md) follows each field back, and no longer needs a revert's value in the record.

## Still open
An import that agreed with an edit is not undone in that field (`TestKnownBugAnImportThatAgreedWithAnEditStaysInThatField`). The field is listed, and no value is lost.
Of the edits that a commit can have, a patch would replace the other edit's value, and an import writes every field, which [was tried](#an-import-that-agreed-with-anothers-edit). Promise 59 forbids both.
A second commit, on the root before that edit, could make the conflict. But that root may be collected, and a revert is one commit, which can itself be undone.

## Closed
A restore brings back values with their origins, and so the conflict: see [the new revert](../revert-by-states.md). `TestRevertOfAnImportThatAgreedWithAnEdit`.
