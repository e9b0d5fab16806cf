# A patch on a collected root revived a deleted record

**Found by** the tests of edits.

**How it showed.** At that root the record's creation had been reverted. The patch was taken, where a retained root says that there is no record.

**Cause.** `AbsentFrom` took every edit but a delete to make a record live.

**Fix.** It takes a restore that deletes, and a withdraw, for deletes within their scopes.

**Test.** `TestAbsentFrom_TakesAnUndoneCreationForNoRecord`.
