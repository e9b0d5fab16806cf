# A correction at sea destroyed a hidden record

**Found by** the tests of edits.

**How it showed.** A boat imported rows whose ids another member had used, and then deleted or updated its own. The other's records or values went too, with no conflict.

**Cause.** A pending import's row is read without the record under it, but the edit's parent covered both.

**Fix.** `atlas` scopes such an edit to the sources that it could read. See [exact edits](../exact-edits.md).

**Test.** `TestListedHistories/delete_at_sea_over_a_hidden_record` and `update_at_sea_over_a_hidden_record`, `TestDeletedRow_LeavesWhatLiesUnderIt`.
