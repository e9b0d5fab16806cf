# An update of any field ended a conflict with a delete

**Found by** the tests of edits.

**How it showed.** `update --dataset survey license=CC0`, which changed no value, left a disputed record live with no conflict.

**Cause.** A patch removed every mark that it had seen, and an update wrote one for each match.

**Fix.** An exact patch that has a field removes only live marks. See [exact edits](../exact-edits.md). An update also [writes only what differs](../only-a-choice.md).

**Test.** `TestListedHistories/update_beside_an_open_delete`, `TestUpdateWritesNothingWhereNothingChanges`.
