# A restored folder's import brings back a record that two members had deleted

**Found by** the tester of the last fixes to edits. It is a gap that [an earlier fix](imports-after-unusual-reverts.md) left, and builds before that fix have it too.

**How it showed.** A member imported a record, and reverted that import, apart from another member's delete of it. After a backup it imported the record and reverted that again.
Its folder was then restored, and its next import brought the record back with no conflict. Without the restore, the other's delete is contested, as it should be.

**Cause,** by reading. When the import log catches up (`logRun` in `internal/atlas/importcopies.go`), it takes a revert's delete to put back another's only if the entry has an earlier row, and the first revert has cleared that.
So the next import may replace that delete, although it stands for the other member's too.

## Still open
It was found too late for a fix to be tried. `TestKnownBugARestoredFolderRevivesARecordThatBothHadDeleted` shows it. Delete the record again.

## Since the ledger
A restored delete keeps its origin, so no import takes it for its own. See [the ledger](../import-ledger.md), and `TestImportContestsADelete`.
