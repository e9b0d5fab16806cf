# A no-break space of Windows-1252 was kept

**How it showed.** `--species "Gadus morhua"` missed a record whose cell ended in one. Found by the tester of the clients and connectors.

**Cause.** Cells are trimmed before they are decoded.

## Still open
We trimmed values again once the row had its id. The tester of that fix then imported the same file after the upgrade: like rows moved to other ids, one fish was lost and
another doubled, and corrections and deletes were undone. The import log knows a row by its digest, which the trimming changed. That was worse, so it is undone.
A fix must have the log, `revert` and a restored folder's checks know each row by both digests.

**Tests.** `TestKnownBugANoBreakSpaceOfWindows1252IsKept` and `TestTheSameFileChangesNothingThatAnOlderBuildImported` in `internal/dwc`.

## Closed
A row now tells the database how older builds read it, and counts as unchanged if they imported it so ([local-spellings.md](../local-spellings.md)). The test is `TestRespellNames`.
