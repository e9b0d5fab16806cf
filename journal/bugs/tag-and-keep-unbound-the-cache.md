# A tag and a keep stopped the cache from being evicted

**Found by** the tester of the clients.

**How it showed.** With an older tag and `keep --dataset D`, a cache of 1 MB stayed at 16 MB.

**Cause.** The tagged root had no finding of that query, so the collector spared every leaf that might have a match.

**Fix.** At a root other than the head's, the collector makes the finding from what is aboard. If it can't, the query
couldn't be answered there at sea either, and nothing is spared for it. See [what a kept query needs](../kept-needs.md).

**Test.** `TestATagAndAKeepLeaveTheCacheBounded`.
