# A revert undid only the last parts of a rescued import

**Found by** the tests of the clients, at `d98252e2`.

**How it showed.** An import of three parts was rescued with a filter that left the middle one out. `revert` undid only the last, and listed nothing.

**Cause.** Copies are counted anew, but keep their origins. `precedes` compared an origin's number less its count, which differs across the gap.

**Fix.** Consecutive commits of one writer are parts of one command if their counts say so.

**Test.** `TestRescue_OfPartsWithAGapIsUndoneWhole`.
