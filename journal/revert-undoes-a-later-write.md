# Revert undid a later write of the same value

**How it showed.** A boat imported three versions of a row, of which the last two had the same name, and reverted the second. The name went back to the first, and was not listed, although the third import had written it since.
So it was for the same patch twice, and a revert of the first.

**Cause.** A revert passed over any later value of its own member's that equals the one to undo, so that commits can be undone one after another, newest first.

**Fix.** Such a value now counts as written since, unless its commit is a revert, or may have been undone itself (`atlas/rewritten.go`). Only its message tells a revert, so that now always starts with `Revert ROOT`.

**Test.** `TestARevertLeavesAValueThatALaterCommandWroteAgain`.

**Cost.** For such fields, a revert reads the messages of the record's later commits. If it can't, it leaves them alone and lists them. So it does after a revert that an older build made with `-m`. A patch that was made twice must be undone by hand: the second changed nothing, and the first has been written since.
The text of `-m` now comes after `Revert ROOT: `.

## An import that agreed with another's edit
A boat's import was in conflict with another's patch, and its next import had the patch's value. Reverting that left the field, as "written since", though nothing had been.
The patch's value is still there, and to bring back the import before would replace it. No commit on the head can bring the conflict back. So the field stays, and the words now say why (`agreed.txtar` in `cmd/tidewater`).
That is less than `RevertResult.Ended` used to say, so [the promises](../docs/promises.md#known-exceptions) list it. No value is replaced, and the field is listed.

## Attempts to break it
In 500 throw-away seasons of imports that were undone newest first, and redone, as many records were left alone as before the fix.

## Attempts to break it
A throw-away test made two to four random puts, patches, deletes and imports of a record, and reverted them newest first: 60 times each in port, at sea, and with a sync after every step, with and without a message.
Chains with a commit that changed nothing were not judged, as [the cost](#revert-undid-a-later-write-of-the-same-value) covers them.

**Broken, and fixed.** The first fix took a revert with `-m` for one only if it changed the value. But undoing an import with a licence writes all of its fields. So after two such imports, the revert of the first left the records, as "written since".
That was 4 of each 60 with a message, and is none now (`TestImportsWithALicenceAreUndoneInTurnWhateverTheMessage`). With processes, two versions of a sample archive were then undone with `-m`, and no record was left.

**Broken, and fixed.** A value that was changed and then written back by hand passed for a revert's, and so did one whose message had "Revert " in it, and two fields that two patches had written again (`TestARevertLeavesAValueThatWasWrittenBackByHand`).
Likewise, reverting an import a second time deleted the records of a later import of that file. `TestARowCountsAgainIfItsFirstImportIsUndoneAfterASecond` relied on that, and was [changed](changed-tests.md#the-tests-of-rescues-ids-and-reverts).

## Still open
A revert doesn't write the fields that its commit left as they were, so those keep that commit's dot. To let the commit before be undone next, a write of the same value passes for undone once any revert has written to its record.
That revert may have been of another edit (`TestKnownBugARevertOfAnotherEditHidesThatAValueWasWrittenAgain`). The field then gets the value from before both writes, and no other member's value is touched.
Two ways were weighed, and not built. Finding the revert that names that very commit means reading every commit since, as a later revert writes over it. Having a revert write all the fields of its commit would put it in conflict with edits that it has no quarrel with.
