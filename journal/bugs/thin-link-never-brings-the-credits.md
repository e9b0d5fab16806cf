# A thin link never brings the credits

**Found by** a test of boats and links.

**How it showed.** At 2.4 kbit/s each `sync` gave up on the credits and exited 0, and `export` failed at sea.

**Cause.** They had a fixed 10 s, and nothing was noted until all had come.

**Fix.** They are one of [the duties of a sync](../duties-of-a-sync.md). On a slow or limited link they come twelve
commits at a time, which costs round trips.

**Test.** `TestLimitedSyncsBringTheCreditsOfManyImports` has the pieces. No test in the repository has the thin link.
