# An archive's next revision doubled its records

**Found by** the tester of files.

**How it showed.** `edi.123.4:1` and `edi.123.5:1` were one row.

**Cause.** Only `/v1.2` was known for a version.

**Fix.** Rows get the ids of the revision that their member has imported. See [Rows under new ids](../rows-under-new-ids.md).

**Test.** `TestPackageRevisions`.
