# A restored backup gave every record every licence

**Found by** the testing of the manual's work.

**How it showed.** A record of a CC0 data set came back as "CC-BY-NC; CC0".

**Cause.** Credits belong to commits, and an export didn't say which record had which.

**Fix.** [A file beside the NDJSON says so](../a-backup-of-the-records.md), and the restore makes a commit for each data
set.

**Test.** `TestBackup_BringsBackEachRecordsOrigin`, `FuzzOrigins`.
