# After a split, a feed listed saved records as deleted

**Found by** the tester of the shore.

**How it showed.** A reader that went on at the other half of a split shore got 50,000 lines with no `after`. So did a
boat that went on from its own pending head.

**Cause.** The feed asked whether its root lacks the newest, but not whether the newest holds its root.

**Fix.** It waits for a root that does, and then exits 3.

**Test.** `TestFeed_doesNotGoOnToARootThatLacksItsOwn`.
