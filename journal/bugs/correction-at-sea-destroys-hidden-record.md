# A correction of one's own rows at sea destroyed another member's records

**Found by** the testing of edits.

**How it showed.** A boat imported `haul-1` at sea, where another member's record of that id was not aboard, and then deleted or updated its row. The other record, or its value, was gone with no conflict.

**Cause.** The commit's parent covered the hidden record, and a delete or a patch acted on all that it covered.

**Fix.** `atlas` gives such an edit the scope of the row's own sources. Until port, `get` of the deleted id is out of reach, as it may have a record. See [exact edits](../exact-edits.md).

**Test.** `TestDeletedRow_LeavesWhatLiesUnderIt`, and `delete_at_sea_over_a_hidden_record` and `update_at_sea_over_a_hidden_record` in `test/editcheck`.
