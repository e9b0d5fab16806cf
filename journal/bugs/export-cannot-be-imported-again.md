# One merged record made a backup unimportable

Covers `export-cannot-be-imported-again`.

**How it showed.** Two boats each added 600 kB to a record. Its export was then refused as a whole, in every format.

**Cause.** A merged record may show 16 MiB, but an import wrote each record as one edit, of 1 MiB at most.

**Fix.** An import writes such a record as an edit with its first fields, and patches with the rest in further commits of the same chain, so it is still all or
nothing. Patches leave no conflicts, so the record must be new or the same, unless `--replace` is given. One field of over 1 MiB is still refused, as no edit
can have made it.

**Test.** `TestAnExportWithAMergedRecordCanBeImportedAgain` in `internal/dwc`.

**Cost.** A commit for each further MiB of such a record. Lines and rows may have 32 MiB, and long ones are parsed one at a time. No format changes, and `put`
and `commit` keep their limits.

`revert` undoes such an import as a whole (`TestAnImportWithAMergedRecordIsRevertedAsAWhole`).

## Attempts to break it
A boat imported a record of 1.8 MB. Another committed its `pending --edits`, and had the whole record, without conflicts, before and after a sync.
