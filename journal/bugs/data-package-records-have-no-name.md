# Species that only an identification named were not found

**Found by** the tester of files.

**How it showed.** `--species` found none of a Data Package's records.

**Cause.** `identification` was only a list.

**Fix.** A record without a name takes the taxon of its accepted identification, or of the only one that isn't rejected, in archives too. If that leaves several names or none, the summary counts the record.

**Test.** `TestAcceptedName`.
