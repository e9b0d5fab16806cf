# An only station could not collect once it had refused a call

**Found by** the tests of the operator's tools.

**How it showed.** `gc` exited 1 with "the disk is full", beside 2 MiB of ballast.

**Cause.** The call's records waited in memory, so the first sync of the collection failed, before the sweep that would have given up the ballast.

**Fix.** The ballast goes before a collection's first step, and is always larger than what may wait. See [the rule for full disks](../no-free-byte.md).

**Test.** `TestWithNoByteFree_AStationCollectsWhileRecordsWait`.
