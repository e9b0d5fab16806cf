# `changes` exited 1 on a full disk

**Found by** the recorded check.

**How it showed.** A reader's feed stopped at its 25th root, where `diff` of the same roots answered.

**Cause.** `changes` was not marked as a read, so it had to keep what it fetched. Its call also failed if the newest root's chunk could not be saved.

**Fix.** It borrows chunks, as other reads do. See [the rule for full disks](../no-free-byte.md).

**Test.** `TestFullDisk_FailsNoRead`.
