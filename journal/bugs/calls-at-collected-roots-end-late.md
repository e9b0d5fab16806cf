# A moment of local work renewed a timeout

Covers `calls-at-collected-roots-end-late`, `queries-at-sea-end-late` and `wait-for-a-folder-is-not-charged`.

**How it showed.** In the smaller half of a split, `commit --root --timeout 3s` on a collected base exited 3 after 12 s. At sea, a `revert` took 5.8 s, and so did a query at a named root.
Their traces show waits that each had a whole timeout, with nothing from any peer between. A `delete --root` had its whole timeout after waiting for its folder.

**Cause,** from those traces and the code. Work that is counted made a command's timeout whole again (`op.Report`). A commit counts the lines that it reads, and any read the pending edits that it sorts.
Both do so between their waits, even if there is only one.

**Fix.** Such work counts only if half a second passes between the wait that failed and the next. So a long input, or a long sort, still makes the timeout whole.

**Test.** `TestAMomentOfLocalWorkDoesNotRenewATimeout` in `op`. It was expected to fail, and has the same checks. `TestAMomentOfLocalWorkDoesNotMakeUpForTheWaitForAFolder` is beside it; the run that showed that was not repeated.

**Cost.** A small commit that has waited in vain for something that it can do without, or for its folder, has only the rest of its timeout for what it needs, and at least 0.75 s. A read with no pending edits always had just that.

## Two searches in turn
Seeds 527 and 528, which had shown it, were run again with the fix. No commit, revert or query waited in vain twice with a whole timeout. (Two stations of 527 were killed by a signal from outside near its end.)
But on stations in the smaller half of a split, a `get --root` took 9.5 s for `5s`, and a `commit --root` 5 s for `3s`. By the code, that has another cause.

The root is a commit on a collected base. The word that it is collected doesn't end a search, which so waits up to 5 s for the silent stations. It has found the root, so only a quarter of the timeout is charged.
A second search then asks who retains the base.
A query at a boat's merge also took 8.2 s for `5s`, on a station with two others cut off. It left no trace, and probably made the same two searches.

That has [since been fixed in part](searches-renew-a-timeout.md).
