# A correction that was made twice could not be undone

**Found by** the tests of the page.

**How it showed.** Two boats ran the same `delete` or `update`. Each revert left the records to the other commit, however often it was tried.

**Cause.** A revert took the other commit's equal value for a later edit, and left the field whole.

**Fix.** It takes away its own value, and brings the earlier one back behind the other commit's, so that reverting both uncovers it. See [exact edits](../exact-edits.md).

**Test.** `TestUndoBothOfTwoCommits`, `TestListedHistories/same_update_twice` and `same_delete_twice`.
