# An exported archive gave geological terms a private address

**Found by** the tester of files.

**How it showed.** `formation` left as `urn:tidewater:field/formation`.

**Cause.** The list of terms lacked that class, and all newer terms.

**Fix.** Every recommended property in the standard's `term_versions.csv` has its address. The added ones count only as they are spelled: to respell a heading such as `Group` would rename fields of files that have been imported.

**Test.** `TestArchiveExport_HasTheStandardsAddresses`.
