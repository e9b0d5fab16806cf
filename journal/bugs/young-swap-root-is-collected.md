# The head that a swap made is collected with its older base

**Found by** the attack on [the fix for young commits](young-commit-root-is-collected.md).

**How it showed.** A root that a query had cited 9 s before was collected, with a retention of 20 s.

**Cause.** It is read over its boat's base, which is renewed only if somebody has committed on it.

**Fix.** None yet. A station could note the bases of each call that brings commits, as it does those of their runs.

**Test.** `TestKnownBugTheRootOfASwapIsCollectedWithItsOlderBase`.
