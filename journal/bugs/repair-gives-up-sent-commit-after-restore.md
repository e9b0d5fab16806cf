# After a restore in place, `repair` gave up a commit that had left

**Found by** the tests of operations.

**How it showed.** A boat was restored into the same directories, and then lost both copies of a commit that had settled since the backup. `repair` gave it up without `--give-up`, and a deleted record came back.

**Cause.** As for [a station](restore-over-the-folder.md), a copy was known only by its directories, so the backup's `unsent/` notes were believed.

**Fix.** A boat has the same stamp, and renews it before commits first leave.

**Cost.** Three fsyncs in each call or swap that sends new commits.

**Test.** `TestRestore_overABoatTakesNoCommitForUnsent` in `test/e2e/restore`.
