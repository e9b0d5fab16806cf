# A thin link never brings shared tags

**Found by** a test of boats and links.

**How it showed.** At 2.4 kbit/s syncs exited 0, and the boat never listed a shared tag.

**Cause.** The directory was waited for only 2 s after the call.

**Fix.** It is one of [the duties of a sync](../duties-of-a-sync.md), and is waited for.

**Test.** `TestASyncFailsUnlessItHasTheSharedTags`.
