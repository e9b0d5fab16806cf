# A restored folder's import brought back a field that a put had removed

**Found by** a tester of the [catching up with an older build's imports](restored-importer-skips-rows.md), which had caused one of its two cases.

**How it showed.** After a restore, importing a row again exited 0, and a field that another member's put had removed was back, with no conflict. A folder that was not restored refuses that.

**Cause.** On catching up with an older build's import, or with a revert, the log let go of the row as if it had never had one. The check for removed fields is only for rows that were imported before.

**Fix.** Those entries say that some row stands, though not which (`unknownRow`).

**Tests.** `TestAnOlderBuildsRestoredFolderBringsBackNoFieldThatAPutHasRemoved` and `TestAFolderThatHadRevertedAnImportBringsBackNoFieldThatAPutHasRemoved`. Each fails without its half. The tester's script passes.

**Cost.** Such a row is refused. So was the row that stood before the reverted import, until [a later fix](an-import-after-a-revert-brings-back-a-delete.md).
