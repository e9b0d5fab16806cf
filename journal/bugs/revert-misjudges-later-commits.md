# Revert still misjudged five kinds of later commit

The tester of [the fix that follows a field back](revert-undoes-later-deletes-and-removals.md) found these. The first four exited 0 and listed nothing.

| How it showed | Cause | Fix | Test |
|---|---|---|---|
| A field that another's put had removed came back, if boats had edited the record apart | Only the record's oldest value was followed back, and none if one was from before | Each later commit in the record is asked, once | `TestARevertLeavesAFieldThatAPutRemovedBesideOtherEdits` |
| At sea, the value of a commit that another member had undone the revert of was replaced. That fix had caused this | The boat had the revert aboard, but not its undoing | If any later commit is out of reach, only pending reverts are believed | `TestARevertAtSeaLeavesTheValueOfACommitThatAnotherHasPutBack` |
| Undoing an unset brought back a field that a later import lacked too | The unset's null was still there, so nothing later was asked | A field with only displaced values from before counts as absent | `TestUndoingAnUnsetLeavesAFieldThatALaterImportLacksToo` |
| A standing revert of an earlier commit was undone along with the one that was named | Every revert was passed | One that names an earlier commit is a write like any other | `TestARevertLeavesWhatTheRevertOfAnEarlierCommitHasWritten` |
| A boat that undid the only station's imports in turn left a field. That fix had caused this too | The first revert named a settled root, which only that station can turn into its import | The message names the commit, as `log` lists it | `TestABoatUndoesTheOnlyStationsImportsInTurn` |

**Cost.** More fields are left alone and listed: a removed one if any later commit of its record is collected or out of reach, and at sea one whose later write was undone before the last call.
The mark in the revert of an only station's import has that import's commit, not the root that it printed.

**A first try** took every revert for that of an earlier commit unless it named a later one. But a `repair` gives later commits new roots, and `TestNoRowIsLeftOutAfterARepair` failed. So the named commit is looked up. If no peer in reach knows it, that revert is passed, as before.

## Undoing a creation
It deleted a record that a later commit had left as it was. The same tester found that in random histories. Only the fields that the creation wrote were followed back, so the member's own unset of another was missed,
and so was anybody's put of just the id. If nothing else is found, the mark that the record is live is now followed back too, and `_deleted` is listed.
That costs a read for each later commit that was undone, and in doubt the record stays. `TestUndoingACreationLeavesARecordThatALaterCommitLeftAsItWas` failed without it, as a known bug.

## Still open
This exits 0 and lists nothing. What it undoes is in `history`, and a revert of that revert brings it back.
- **A revert of a commit that nobody in reach knows is passed,** as just told. To count it was the first try. `TestKnownBugARevertPassesOverTheRevertOfACommitThatNobodyKnows` writes that revert's message by hand,
  so it also shows that [such a message passes for a revert](revert-moved-the-members-message.md). A boat that had made the revert itself knew the commit, also at sea and after a collection.

**Undoing a creation leaves the record, and lists it,** once the roots between it and a later commit that was undone are collected. A tester of that fix found it.
Going only by the record's present dots was tried, and taken back: another tester found that it deleted a record over a write that an undone patch had hidden (`TestUndoingACreationLeavesAnUnsetUnderAPatchThatWasUndone`).
`TestKnownBugUndoingACreationNeedsTheRootsOfCommitsThatWereUndone` shows it.

## Closed
Both cases are closed by [the new revert](../revert-by-states.md), which reads no later commit: `TestRevertTakesNoMessageForARevert` and `TestRevertNeedsNoRootOfALaterCommit`.
