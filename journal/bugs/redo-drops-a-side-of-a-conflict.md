# A redo dropped one side of a conflict

**Found by** the testing of edits and merging.

**How it showed.** Two imports gave 30 and 60, and an update replaced the 60. After the undo and redo of the first import, the 30 was gone.
Keeping an undone row lost such a value too.

**Cause.** A row that is written again yields to every edit that names it, even one that had left its value in conflict.

**Fix.** A value that stood beside such an edit is written again in a share that doesn't yield (`record.KeepingDisputed`). The merge rule is
unchanged. A concurrent edit of that field is then in conflict with it.

**Test.** `TestRedo_KeepsAValueThatAnEditHadLeftInConflict`.
