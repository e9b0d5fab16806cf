# OBIS's Parquet, imported by its `_id`, had no names

**Found by** the testing of a second input.

**How it showed.** With `--map _id=occurrenceID` the terms stayed inside two nested fields.

**Cause.** The mapped id made the top columns pass for a table of occurrences.

**Fix.** Groups are opened if the top has nothing but a mapped id.

**Test.** `TestParquetWithItsTermsInGroups`.
