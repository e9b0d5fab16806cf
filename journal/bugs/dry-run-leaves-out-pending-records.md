# A dry run left out pending records

**Found by** clients.

**How it showed.** `query --dry-run` said 0 records, and the search printed 5,000.

**Cause.** It weighed only the settled base.

**Fix.** It adds the pending records that may match, which takes a pass over them.

**Test.** `TestMeasure_hasThePendingRecords`.
