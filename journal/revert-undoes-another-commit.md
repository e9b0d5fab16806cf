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

## Attempts to break it
**Why that has no fix.** Take two stories. In both, a boat commits a patch, which returns root R, syncs, and sails. In the second only, it then imports a file again, at sea.
In each, the crew radios the root that their last command printed, and the shore runs `revert` on it. The first must undo the patch, since revert undoes a commit whoever made it. The second must not.

1. The import changes nothing, so the boat has the same commits in both stories.
2. The same commits have one root, so its head is R in both.
3. An import prints a root that holds its rows and the peer's commits. The only one that the boat has is its head, R.
4. The boat is at sea, so nothing else reaches the shore. The shore's state and command are the same in both stories, and so is what it does.

One of these must go. An empty commit drops 1, and another name or spelling for R drops 2. Printing no root drops 3, which scripts rely on; printing the earlier import's root would have that import undone.
Passing the note on at a sync doesn't touch 4: it would make the refusal depend on whether the boat had called since. Asking for `--anyway` of every revert would do, since any commit may be the head
of some boat that imported. But then the flag says nothing, and whoever holds the wrong root gives it as well.
