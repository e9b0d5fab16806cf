# A full station never collected, and blamed the witnesses

**Found by** the tests of the operator's tools.

**How it showed.** `gc` exited 3 with "most witnesses don't answer", while all were up. The ballast was never used.

**Cause.** A collection saves the others' claims before it gets to the sweep, which alone gave up the ballast. Each report that could not be saved counted as silence.

**Fix.** The ballast goes before a collection's first step. If the disk still refuses the reports, the error says so. See [the rule for full disks](../no-free-byte.md).

**Test.** `TestWithNoByteFree_AStationCollectsWhileRecordsWait`.
