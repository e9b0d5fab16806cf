# A commit that was refused moved the head

**Found by** the tester of the core, with real processes.

**How it showed.** On a boat with `--sync manual`, `commit --root R` of a bad line exited 2, and left the head at R, which was newer. The next patch then replaced values that the user had never seen.

**Cause.** The head was moved to the parent's base before the edits were checked.

**Fix.** If the head has to move, the edits are first tried on the parent, with the question about others' records (`folder.try`).
A commit with good edits that then fails, as on a full disk or a cut link, may still have moved the head to the root that it named. That is no bug: the member chose that root, and the same commit would have moved the head there. The head only grows, and all that is kept is aboard.

**Test.** `TestARefusedCommitOnANewerRootLeavesTheHead`, which fails without it. The tester's script passes.

**Cost.** The edits of a commit on a newer root are checked once more. No format changes.
