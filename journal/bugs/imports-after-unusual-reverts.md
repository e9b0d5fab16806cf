# Imports after unusual reverts kept a wrong value, or undid another's edit

**Found by** the tester of [the fix before it](an-import-after-a-revert-brings-back-a-delete.md), which had caused the first case.

**How it showed, and why.**
1. In a restored folder the good file was "unchanged", although the revert had left the wrong file's value in a conflict. Catching up took every revert for a whole one.
2. An import brought back another member's deleted record with no conflict, after a reverted `--replace` or put of it. The log took no tombstone for something that a revert puts back, and an import replaced any revert's delete.
3. After a revert that left a field alone, an import brought back a field that a put had removed. The log had forgotten the earlier row, and so skipped that check.

**Fix.**
1. Catching up reads the records that a revert patched. The earlier row doesn't stand if a value of the undone import is in conflict (`logPatched`).
2. To put back a tombstone counts as restoring. If the log names a revert, an import replaces only that one's delete.
3. Where a revert leaves the record, the forgotten row becomes `unknownRow`.

**Tests.** `TestARestoredFolderImportsTheGoodRowOverWhatARevertHasLeft`, `TestAnImportContestsADeleteThatWasReplacedAndPutBack`, `TestAnImportContestsADeleteThatTheRevertOfAPutHasPutBack`
and `TestAnImportAfterAPartialRevertBringsBackNoFieldThatAPutHasRemoved`. Each fails without the fix. The tester's scripts pass.

**Cost.** Those reads. If the records are out of reach then, the usual file's rows count again, and contest later edits. A row that would bring back a removed field is refused.

## Still open
An import can contest a delete that stands only for its member's own: in a restored folder after two imports were reverted in turn, and on any folder after a reverted `--replace` or put of a deleted record.
The log keeps one earlier row, and not whose delete lay under it. To take such a delete for the member's own is what brought back other members' deleted records unseen, which is worse.
`TestKnownBugAnImportContestsItsMembersOwnReverts` shows the first.

**Two reverts in turn.** A tester of these fixes imported a file and a correction, undid both, and imported again. That makes a false `_deleted` conflict on any folder, as the log names only the first revert.
It is new with these fixes, and loses nothing (`TestKnownBugAnImportAfterTwoWereUndoneMakesAConflict`). Two fixes were tried and taken back, as further testers found that each undid another member's edit in silence:
- To accept the delete of any import's revert revived a record that another had deleted (`TestAnImportAfterTwoWereUndoneContestsAnothersDelete`).
- To have the second revert take the first one's place in the log forgot the row (`TestTheSameFileBringsBackNoFieldAfterTwoRevertsWereUndone`).

**One of those reverts undone.** The last of those testers found that the log then doesn't know the first row, in `fd2c534` too. So that file brings back a field that another's put has removed since, with no conflict.
It was too late for a fix to be tried (`TestKnownBugTheSameFileBringsBackAFieldAfterOneOfTwoRevertsWasUndone`).

The false `_deleted` conflicts are closed by [the new revert](../revert-by-states.md), whose delete mark has the origin of the import that it undoes. `TestRevertOfTwoImportsLeavesNothingForTheNextToContest`.

## Since the ledger
A revert names its target, and [the ledger](../import-ledger.md) works out from those which imports are on. The open cases are closed (`TestImportAfterReverts`).
