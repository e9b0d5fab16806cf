# A sheet with no root undid its member's own later correction

**Found by** the testing of the known list.

**How it showed.** A member saved `query`, patched a count, and gave the old sheet to `import --update`. The stale cell
replaced the correction, with no conflict.

**Cause.** Only other members' corrections were spared.

**Fix.** Such a sheet replaces a value only if [the record has never had another](../what-a-file-has-seen.md), whoever
wrote it. So a second correction of one cell by a typed sheet is now a conflict, unless `--root` says what the sheet has
seen. The record's past is also read for one's own values.

**Test.** `TestUpdate_WithNoRootReplacesOnlyWhatNeverChanged`. The case `its_own_patch` of `TestRootlessSheet` pinned
the bug, and now wants the conflict.
