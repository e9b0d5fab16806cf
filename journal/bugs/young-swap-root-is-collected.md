# The root of a recent swap was collected

**Found by** a trial of [the fix for young commits' roots](young-commit-root-is-collected.md).

**How it showed.** With a retention of 20 s, the root that a boat had after a swap could not be read at an age of 9 s.

**Cause.** Only the bases that commits were made on were renewed. A swap is read over the newer of two boats' bases, on which nobody need have committed.

**Fix.** When a call with commits has settled, its station notes the caller's bases too. Only that station knows of them, so the root can still go early if it is down at the next collection, or if the boat calls only after its base has expired.

**Cost.** One more write of metadata for such a call, with no flush.

**Test.** `TestRetention_StartsAgainForTheBaseOfASwap`. `TestKnownBugTheRootOfASwapIsCollectedWithItsOlderBase` still fails. It swaps by a file, and ages the base only after the call; which of those matters was not traced.
