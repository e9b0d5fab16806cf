# A restored conflict named the reverter for both values

**Found by** the testing of edits and merging.

**How it showed.** After a resolve and its revert, both values had the reverter's name and time.

**Cause.** A value was named by its dot, and not by its origin.

**Fix.** It is named by its origin if the root has that commit. Marks of `_deleted` and the nulls of omissions still name the revert, as its
own have the origin of the row that it edited.

**Test.** `TestConflicts_NameTheFirstWritersOfRestoredValues`.
