# A revert brought back a field that another had removed

**Found by** earlier tests, and reproduced from the list of known bugs.

**How it showed.** A put that changed only a count was reverted, while another boat put the record without `sex`. That came back, with no conflict.

**Cause.** The revert of a put wrote all the earlier fields, and the other put had no null to meet them.

**Fix.** The other put now has that null, so a field that comes back is a listed conflict. See [exact edits](../exact-edits.md).

**Test.** `TestListedHistories/revert_of_a_put_beside_a_removal`.
