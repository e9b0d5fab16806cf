# A rescue lost an archive's parent events

**Found by** the testing of the operator's tools.

**How it showed.** After the rescue of an archive's import, its cruises and stations were exported without their own fields.

**Cause.** They are in the import's annex, and the file had only its hash.

**Fix.** The commit's line in the file now has the annex, which is checked against the header's hash. An earlier build refuses such a file.
A file from an earlier build still lacks it.

**Test.** `TestRescue_KeepsAnAnnex`.
