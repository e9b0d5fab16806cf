# A collection drops a half-done refresh

**Found by** a test of boats and links.

**How it showed.** With a collection between them, limited syncs fetched the same segments for ever.

**Cause.** Nothing named the new root until the head had moved.

**Fix.** A move that is cut short is noted, and collections keep the kept areas of its root: see [what a cut sync
keeps](../what-a-cut-sync-keeps.md).

**Test.** `TestLimitedSyncsFinishARefresh`.
