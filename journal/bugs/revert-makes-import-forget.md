# After any revert, the same file again erased corrections

Covers `revert-makes-import-forget`, `revert-then-import-erases-corrections`.

**How it showed.** Once a slip had been undone, importing the unchanged file put its values back, and brought back a deleted record.

**Cause.** Every revert took its records out of the import log, even before it had been confirmed.

**Fix.** Only the revert of the import that wrote a row does so, and in the same save as its commit. Undoing that revert puts the row back.
Such a revert has a writer of its own. The log names it where it restores only what the import had a right to replace, so that the next import makes no conflict with it.

**Test.** `TestOnlyUndoingItsImportMakesARowCountAgain`.

**Cost.** A writer for each revert of an import.

## Attempts to break it
A folder of the last release imported rows, patched, put and deleted some, and reverted a slip. This build then imported the file and two corrections, in port and at sea, and handed them over by a swap.

**Broken, and fixed.** That folder had let go of the slip's rows. If the member had then deleted such a record, the same file in port brought it back with no conflict, as any delete of a row that was not held passed for its revert.
Now only the noted undoer does, or a commit whose message starts with `Revert ` (`TestARowThatAnOldFolderLetGoOfKeepsTheMembersDelete` in `internal/atlas`). All else stayed, or became a conflict.
**Cost:** an import that such a folder reverted with a message of its own comes back in conflict with that revert.
