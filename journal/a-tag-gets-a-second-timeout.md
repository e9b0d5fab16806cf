# `tag` gets a second timeout to claim its root

**How it showed.** In a recording, `tag` on a boat with no link exited 0 after 7.0 s, with `--timeout 3s` (promise 14). That run has no trace.

**Cause, by the code.** Finding the root may use up the timeout. Telling the stations of the tag then starts afresh, for up to 4 s, on purpose: a root that is not claimed is collected. That explains 6 of the 7 s.

**Open.** No fix was tried. Taking the second wait away would trade a tagged root for a few seconds. One could claim beside the search, or keep a share of the timeout back for it.

**Test.** `TestKnownBugATagGetsASecondTimeoutToBeClaimed`, which is expected to fail.
