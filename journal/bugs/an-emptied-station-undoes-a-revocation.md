# An emptied station helped to undo a revocation

Found by the test of the shore.

**How it showed.** A revoked boat handed over at the one station that had missed that, with its second copy on one that had a new disk.

**Cause.** That one checked the caller against the roster of its backup.

**Fix.** It is no second disk until it has caught up: see [the table of hand-overs](../one-gate.md#hand-overs).

**Cost.** A hand-over waits up to 2 s for it, and then goes to another.

**Test.** `TestHandOver_TakesNoEmptiedStationForItsSecondDisk`.
