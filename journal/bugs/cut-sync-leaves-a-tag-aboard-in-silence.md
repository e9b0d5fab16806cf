# A cut sync leaves a tag aboard in silence

**Found by** a test of boats and links.

**How it showed.** The link broke in the last kilobytes of a `sync`, which exited 0. The stations later collected the
root of a tag made at sea.

**Cause.** The claim had one try, last of all, and its failure was only logged.

**Fix.** The claim is the first of [the duties of a sync](../duties-of-a-sync.md), is tried until the timeout, and the
sync exits 3 without it. So a sync with a new tag now also exits 3 while most witnesses are down.

**Test.** `TestASyncFailsUnlessTheStationsHaveItsTags`.
