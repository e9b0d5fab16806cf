# A corrected file wiped the member's own edits

Covers `corrected-file-wipes-own-edits`.

**How it showed.** Correcting one cell of a row, and importing the file again, undid the member's patches of that record, with no conflict.

**Cause.** An import replaces values by their writer, and one writer made both the imports and the patches.

**Fix.** A folder has a second writer, which makes only imports. The member's edits are then displaced as another member's are, and become conflicts, at sea too.
In port, its other writers are still replaced where nothing can be lost: if the record is still the row that was last imported, or the log has no such row and the record is one import's.
A spare copy that the member has edited is no longer deleted.

**Test.** `TestACorrectedFileKeepsTheMembersOwnEditsAsConflicts` and `TestImportsKeepToOneWriterAndEditsToAnother` in `internal/atlas`.

**Cost.** A folder that both imports and edits has two writers in the log. The head's note has a new field, and the import log's entries have new flags and may name a second writer.
The writer of an import into a folder of version 1 may have made edits too. So such a row, when it is first corrected, conflicts with its own earlier values if its record is out of reach or has been edited.

## Attempts to break it
**Broken, and fixed.** In port, a row that the log lacks replaced the member's own record if one commit had written it. That commit could be a put by hand, or, in a restored folder, a correction
or delete of the earlier import. Nobody had been shown those values, and at sea they became conflicts. Now the import reads that commit, and replaces it only if it is an import's
(`TestARowThatTheLogLacksKeepsTheMembersEditsAsConflicts`). `TestAnImportKnowsItsMembersWritersWithoutTheLog` had pinned the loss of a put's field, and now has two imports.
**Cost:** such an import reads each earlier import's commit once. One that had `--replace` is a put like any other, and so conflicts.

`TestNoCommandMakesAValueVanish` uses only the public API, and knows nothing of the code. But its boats were never at sea, it put no record by hand before importing it, it chose a delete only with a root,
and it didn't check that a written value came at all. It now does all four, and passed 120 seasons. With each of ten fixes taken out in turn, it failed within twelve.
