# A restored backup let an embargoed data set be published

**Found by** the testing of the manual's work.

**How it showed.** Records that were imported with `--dataset` were no longer of that data set, so its rule didn't
withhold them.

**Cause.** The name was only in their import's header.

**Fix.** `--dataset` now writes it in the records, and [a backup keeps the headers'
names](../a-backup-of-the-records.md) for earlier imports and archives.

**Test.** `TestBackup_BringsBackEachRecordsOrigin`, `TestImport_GivesRecordsTheNameOfItsDataset`.
