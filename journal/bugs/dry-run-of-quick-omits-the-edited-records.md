# A dry run of a quick sync omits the edited records

**Found by** a test of boats and links.

**How it showed.** 4 kB was foretold, and 679 kB came.

**Cause.** The records under the pending edits were fetched, and not weighed.

**Fix.** [They are no longer fetched](quick-sync-downloads-the-atlas.md) if they are many. Up to about 100 kB of them is
still not weighed.

**Test.** `TestQuick_WaitsForItsRootIfThatSavesFetchingTheAtlas`.
