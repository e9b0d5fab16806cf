# A refresh spent its whole timeout on recipes

**How it showed.** In the checker's seed 70301, with one station hostile, two `sync --timeout 4s` failed with "could not rebuild the changed segments in time".

**Cause.** A station gives a custodian 6 s for a recipe, and a boat gives its station 18 s. A shorter timeout ended the sync, although recipes only save bytes, and a walk passes over a silent custodian in 1.5 s.
With a longer timeout, a wait for recipes that had brought nothing counted as a success, so the walk had a whole timeout more.

**Fix.** A boat gives up on recipes after half its timeout without a page, and walks. That time is [lost to the command](history-waits-add-up.md).

**Test.** `TestARefreshWhoseRecipesDoNotComeLeavesTimeToFetchLeaves` for the walk, and `TestRecipesThatDoNotComeLeaveHalfOfTheTimeout` in `internal/exchange` for the half. The seed was not run again.

**Cost.** If a page takes over half the timeout, or the link is out for that long, the rest of the refresh fetches whole leaves, which is more bytes.
