# An import on the only station exited 3 although it was saved

**How it showed.** With a `--timeout` of a few milliseconds, it said that the records were saved but not indexed, and exited 3, which otherwise means that nothing was imported. Found by the recorder of the promises.

**Cause.** Such an import ends with a sync, and passed its error on.

**Fix.** If that sync times out, the import succeeds with its pending root, as on any other peer, and a warning is logged.

**Test.** `TestAnImportThatIsSavedOnTheOnlyStationDoesNotTimeOut`.

**Cost.** None. The records are read from the pending commit until the next sync.
