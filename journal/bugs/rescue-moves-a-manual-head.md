# A rescue moved the head of a boat that syncs by hand

**Found by** the reading of the known issues (K123).

**How it showed.** Committing a file of `pending --edits` brought in everything that the stations had.

**Cause.** A replay skips only what the head holds, so the head always took in the newest root first.

**Fix.** It still asks for that root, but takes it in only if the root has more of the file's commits or of their copies, or the file builds on something that the head lacks. Those are then the copies' parents, and a head holds the parents of its commits, as after `commit --root`.

**Test.** `TestManualSync_RescueBringsInNoOtherCommits`.
