# A `taxa import` that was concurrent with another could not be reverted

**Found by** the test of the clients.

**How it showed.** Two members each moved a genus before either had synced. A revert of either import left that name alone, "as written since", and exited 0.

**Cause.** The two entries were an open conflict, which a revert left alone. Nobody could resolve it, as the conflicts of taxa are hidden.

**Fix.** It needed none of its own. Since [exact edits](../exact-edits.md), a revert takes its own side out of any conflict.

**Test.** `TestConcurrentTaxa_canBeReverted` reverts both imports, in either order.
