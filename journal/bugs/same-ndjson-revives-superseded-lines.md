# After an upgrade, the same NDJSON brought back superseded lines

**Found by** the testing of the fixes to imports.

**How it showed.** Of two lines with one id, an earlier build had kept the last. The same file then added the first as `a#2`.

**Cause.** The lines were numbered with no regard to that import.

**Fix.** The lines before the one that such a build kept are still left out (`internal/db/importer/superseded.go`).
That holds for the same member and file name, or a pipe. Under another name they are numbered.

**Test.** `TestImport_OfLinesThatAnEarlierBuildSuperseded`.
