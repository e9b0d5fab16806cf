# A filtered feed left a stopped copy with a record that a patch had brought back

**Found by** the recorded check, after the fix of [`feed-stopped-in-a-batch-misses-an-undo`](feed-stopped-in-a-batch-misses-an-undo.md).

**How it showed.** A cod was deleted, came back by a boat's concurrent patch, and was then put as another species. A copy that had taken
the cod, and was stopped before it saved its root, kept it for good.

**Cause.** The forms that a record may have shown were built from its live ends and its puts. What a delete had hidden was none of those.

**Fix.** A record that is deleted at the start, and has been edited more than once since, is listed whatever the filter.

**Test.** `TestFeed_listsWhatAPatchHadBroughtBack`.
