# A revoked station's pending commits could not be rescued after a reboot

**Found by** the tests of operations.

**How it showed.** `pending --edits` exited 3 for ever, waiting for stations that denied it.

**Cause.** It waited for the head to catch up, though it prints commits, and reads nothing at the head.

**Fix.** Only a filter on values waits. From an old disk the file may have commits that have settled since, which `commit` skips. Plain `pending` shows records as they stand, so it still waits, and names `--edits`.

**Test.** `TestPendingEdits_ofAStationThatCannotCatchUp` in `test/e2e/repair`.
