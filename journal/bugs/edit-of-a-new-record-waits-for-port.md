# At sea, an edit of a new record could not be undone

**Found by** the reading of the known issues (K109), and the testing of the page.

**How it showed.** `revert` exited 3 for a patch or a delete of a row that was added on that voyage. The page's Correct all offered an Undo, and then refused it.

**Cause.** A revert wanted the whole record, although such an edit has a scope, and touches only the row.

**Fix.** If no pending edit of the id may have removed anything from the base, the revert compares what those edits alone make of it, and writes a restore with the scope of their origins. A put still waits for port, as it removes whatever lay under the row. See [rows at sea](../rows-at-sea.md).

**Test.** `TestRevertAtSea_EditsOfANewRecord`, `TestRevertAtSea_EveryEditOfARowLeavesTheRecordUnderIt`.
