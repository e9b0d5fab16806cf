# A record that merged beyond 16 MiB was read without its last fields

**Found by** the testing of the clients.

**How it showed.** After 17 concurrent patches of a megabyte, a query and an export lacked a field that nobody had touched, and exited 0. Only `conflicts` had it.

**Cause.** A crowded record's summary shows the fields that fit in 16 MiB, and reads took it for the record.

**Fix.** `query`, `get` and so every export fetch the other fields from the record's shares. Beyond 48 MiB they fail, and name the record, as memory must stay bounded. Smaller records pay one comparison.

**Test.** `TestRecordBeyondItsSummary`.

## Searches
Filters, counts, summaries, `diff` and `pending` at first still saw only the summary. The custodians test an index's entries, and the shares lie in another segment, with other custodians.
To cut the largest fields, and not the last, would mend nearly every such filter. But the summary is hashed, so old roots would change.

So a custodian now takes a condition on a field beyond the cut to hold, and leaves such a record out of a count, naming it instead. The asker looks it up, and decides
(`TestRecordBeyondItsSummary_isSearchedWhole`). Only a search that needs such a field pays for that download, and it fails on a record of over 48 MiB.
Names, areas and dates are standard terms, which come first: it would take sixteen of those, of 1 MiB each, to cut one.
