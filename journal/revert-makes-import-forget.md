# After any revert, the same file again erased corrections

Covers `revert-makes-import-forget`, `revert-then-import-erases-corrections`.

**How it showed.** Once a slip had been undone, importing the unchanged file put its values back, and brought back a deleted record.

**Cause.** Every revert took its records out of the import log, even before it had been confirmed.

**Fix.** Only the revert of the import that wrote a row does so, and in the same save as its commit. Undoing that revert puts the row back.
Such a revert has a writer of its own. The log names it where it restores only what the import had a right to replace, so that the next import makes no conflict with it.

**Test.** `TestOnlyUndoingItsImportMakesARowCountAgain`.

**Cost.** A writer for each revert of an import.
