# A held area could be searched at sea, but not exported

**Found by** the tester of the clients.

**How it showed.** After `keep --bbox=… --taxon Gadus`, an export of the area exited 3 at sea.

**Cause.** `keep` held the area, but tallied the credits, the authors and the crowded records of its matches only.

**Fix.** `keep` and each sync read [what a kept query needs](../kept-needs.md), and run no query for it. The mark of an
earlier build no longer fits, so the first sync reads all again.

**Test.** `TestAHeldAreaHasItsCreditsAtSea`.
