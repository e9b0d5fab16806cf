# As a split healed, a minority station's old answers lost their stale mark

**Found by** the recorder.

**How it showed.** About 20 counts in a row gave the minority's root unmarked, for the 0.6 s that the merge took.

**Cause.** A root that was taken in as a second head counted as no failure.

**Fix.** A station with more than one head is stale. So is the majority's side meanwhile, which also lacks settled commits.

**Still open.** Three counts stayed unmarked, in the first twentieth of a second. That is probably between reaching the witnesses and taking in their root.

**Test.** `TestStale_WhileAnotherHeadIsUnmerged`.
