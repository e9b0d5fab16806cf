# An earlier export's origins gave other records its licence

**Found by** a trial of the fixes.

**How it showed.** Open records were exported to `out.json` as NDJSON, and restricted ones to the same name as GeoJSON. An import
gave those the licence CC0, with exit 0. So it did for any records that were written over an NDJSON export of one data set.

**Cause.** Only an export as NDJSON removed `FILE.origins`. With one origin that file listed no ids, so nothing tied it to its records.

**Fix.** Every export to a file replaces or removes `FILE.origins`. That always lists the ids, and an import refuses a record that it
lacks, as it did with several origins. A file of one origin that has no ids is taken at its word, as before.

**Cost.** A line for each record in `FILE.origins`, and one more reading of the file by a restore. That was not timed. A record that is
added by hand to such an export must be imported by itself.

**Tests.** `TestBackup_OfOneOriginDoesNotLicenseOtherRecords`, and `cmd/tidewater/testdata/own/credits.txtar`.
