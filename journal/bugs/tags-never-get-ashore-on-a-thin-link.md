# Tags never get ashore on a thin link

**Found by** a test of boats and links.

**How it showed.** At 2.4 kbit/s a `sync` with 60 new tags exited 0, and no station had heard of them.

**Cause.** One request listed all tags, and had 4 s.

**Fix.** Claims go in pieces from 1 kB, new tags first, and each piece is noted. They have no limit but the timeout: see
[the duties of a sync](../duties-of-a-sync.md). Beyond some ten tags, a sync takes a round trip more for each eightfold.

**Test.** `TestASyncWaitsForAClaimThatTakesLong`, `TestLimitedSyncsClaimManyTags`.
