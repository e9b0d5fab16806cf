# A record that merged beyond 16 MiB was read without its last fields

**Found by** the testing of the clients.

**How it showed.** After 17 concurrent patches of a megabyte, a query and an export lacked a field that nobody had touched, and exited 0. Only `conflicts` had it.

**Cause.** A crowded record's summary shows the fields that fit in 16 MiB, and reads took it for the record.

**Fix.** `query`, `get` and so every export fetch the other fields from the record's shares. Beyond 48 MiB they fail, and name the record, as memory must stay bounded. Smaller records pay one comparison.

**Test.** `TestRecordBeyondItsSummary`.

## Still open
Filters, counts, summaries, `diff` and `pending` still see only the summary (`TestKnownBugFiltersMissFieldsBeyondASummary`). The custodians test an index's entries, and the shares lie in another segment, with other custodians.
To cut the largest fields, and not the last, would mend nearly every such filter. But the summary is hashed, so old roots would change.
