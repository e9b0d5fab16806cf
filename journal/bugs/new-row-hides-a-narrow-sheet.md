# One whole new row let a narrow sheet strip its records

**Found by** the tester of sheets, as a lead.

**How it showed.** Rows with only their `sex` filled in took the name, date and locality from their records, with exit 0.

**Cause.** The [check for lacking columns](narrow-sheet-strips-fields.md) counted only fields that no row has, and the new row had them all.

**Fix.** Each row's number of fields is compared with its record's too. A record with a UUID that is out of reach has no note of that, so its row counts as narrow if it fills at most a third of the earlier file's columns.

**Test.** `TestSheetOfFewColumns/beside_a_whole_new_row`.
