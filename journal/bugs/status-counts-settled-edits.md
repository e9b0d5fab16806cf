# `status` counted too many pending edits

**How it showed.** `pending_edits` was too large in 32 recorded answers. Found by the recorder of the promises (78).

**Cause.** If only some commits of a run were pending, or in the head, all of the run's edits were counted.

**Fix.** It adds up those of the pending commits.

**Test.** `TestABacklogCountsOnlyThePendingEditsOfARun` in `internal/atlas`.

**Cost.** One local read for such a run. If that fails, the whole run counts.
