# An undone row showed in another member's record

**Found by** the testing of edits.

**How it showed.** An import was reverted in port while another boat put a record under one of its ids. That record then showed the undone values.

**Cause.** They were kept under the tombstone for a concurrent patch, and any live mark revived them.

**Fix.** They are undone, and so idle beside any other row. See [exact edits](../exact-edits.md).

**Test.** `TestUndo/creation_beside_anothers_with_that_id`.
