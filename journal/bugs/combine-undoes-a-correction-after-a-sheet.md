# `resolve --combine` undid a correction after a sheet

**Found by** the testing of edits and merging.

**How it showed.** A sheet was made before two corrections of a list. Combining the two sides undid the first correction.

**Cause.** Each side was taken to be made from what its commit's parent held. A sheet's commit is on the head, and only spares the later
values.

**Fix.** A side was made only from the values that its commit replaced. If there are none, the ancestor is unknown, and `--combine` is
refused.

**Test.** `TestConflicts_CombineNoSheetWithValuesThatItHadNotSeen`.
