# Revert undid another commit than the one meant

Covers `revert-undoes-another-commit`, `revert-of-a-middle-commit-undoes-part-of-an-import`.

**How it showed.** Reverting the root of an import that wrote nothing, or of a sync, undid the newest commit, even another member's import. Reverting a middle commit of a large import undid those before it too.

**Cause.** Such commands return the head, which is also some commit's root. And the walk to an import's first commit never checked that it began at the last.

**Fix.** A peer notes the roots that it has returned from an import or revert that wrote nothing, or as the settled root of a sync, and refuses them unless `--anyway` is given. The page picks a commit
from the log, and so gives it. A settled root stands only for an import: the peer's own, or a station's. A part of an import is refused, and the error names the import's root.

**Test.** `TestUndoingWhatWroteNothingUndoesNothing`; `TestAPartOfAnImportIsNotReverted` and `TestAnImportOfARecordTooLargeForOneEditIsRevertedWhole` in `internal/atlas`.

**Cost.** One flag, and a small note for each such root, which is never removed. After an import that wrote nothing, undoing the commit before it takes `--anyway`.
The head that `status` or a dry run gives is not noted.

**Still open** (`revert-of-an-idle-root-on-another-peer`). Only the folder that ran a command knows that it wrote nothing. On another peer, or after a restore, its root is just that of the commit
before it, which is then undone (`TestKnownBugAnotherPeerUndoesTheCommitBeforeAnImportThatWroteNothing`). Both commands return the same hash, so no peer can tell from that which is meant.
An empty commit would give the import a root of its own, but then the same file again would change the head, and leave something to sync. A second name for the head would break the rule that the same commits have one root.
