# The copier asked for a replay from a root that was not in the past

**Found by** reading the code.

**Cause.** It took its queue for a chain. After a split or a late vote, the root that was queued before is no ancestor. The replay failed, and the rest of that batch got none, until a repair pass came.

**Fix.** If that root is not contained, the copier picks a base as the pass does. It leaves a long replay to the pass, which first wants better evidence of the loss.

**Test.** `TestCopier_replaysFromARootsOwnPast`.
