# A moment of local work renews a timeout

This is still open.

**How it shows.** In the smaller half of a split, `commit --root --timeout 3s` on a collected base exited 3 after 12 s. A `revert` at sea took 5.8 s. Their traces show waits that each had a whole timeout, with nothing from any peer between.
Four queries at collected roots ended 2 to 4 s late in the same runs, and left no trace.

**Cause,** from those traces and the code. Work that is counted makes a command's timeout whole again (`op.Report`). A commit counts the lines that it reads and the records that it checks, and does both between its waits, even if there is only one.

**No fix was tried.** One would be to give back only as much time as the work took. But a command that has waited in vain for something that it can do without would then have 0.75 s for what it needs, even after an import's worth of input.
On a slow link that fails commands which succeed now, where this bug only delays one that fails. `TestProgressMakesTheTimeoutOfACommandWholeAgain` pins the present rule.

**Test.** `TestKnownBugAMomentOfLocalWorkRenewsATimeout` in `op`.
