# After an import that changed nothing, exports lacked the data set's licence until the next sync

**Found by** the testing of the fix of [agreeing imports](revert-takes-anothers-import.md), which caused it.

**How it showed.** A boat imported a file that another member had imported with a licence. Until it synced, `credits` and its exports had none, and exited 0.

**Cause.** A query reads a pending import's row without the values under it, and credits go by values.

**Fix.** A query that asks for credits reads what lies under such a row, wherever that is aboard. An agreeing row's record was aboard when it was compared.

**Test.** `TestPendingImportThatAgreesKeepsTheCredit`.

A record that is not aboard is [now fetched, or counted](../unjudged.md).
