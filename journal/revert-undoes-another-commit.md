# Revert undid another commit than the one meant

Covers `revert-undoes-another-commit`, `revert-of-a-middle-commit-undoes-part-of-an-import`.

**How it showed.** Reverting the root of an import that wrote nothing, or of a sync, undid the newest commit, even another member's import. Reverting a middle commit of a large import undid those before it too.

**Cause.** Such commands return the head, which is also some commit's root. And the walk to an import's first commit never checked that it began at the last.

**Fix.** A peer notes the roots that it has returned from an import or revert that wrote nothing, or as the settled root of a sync, and refuses them unless `--anyway` is given. The page picks a commit
from the log, and so gives it. A settled root stands only for an import: the peer's own, or a station's. A part of an import is refused, and the error names the import's root.

**Test.** `TestUndoingWhatWroteNothingUndoesNothing`; `TestAPartOfAnImportIsNotReverted` and `TestAnImportOfARecordTooLargeForOneEditIsRevertedWhole` in `internal/atlas`.

**Cost.** One flag, and a small note for each such root, which is never removed. After an import that wrote nothing, undoing the commit before it takes `--anyway`.
Only the peer that ran a command knows that it wrote nothing. The head that `status` or a dry run gives is not noted.
