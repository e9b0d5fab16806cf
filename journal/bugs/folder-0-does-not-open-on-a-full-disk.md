# A folder of version 0 doesn't open with no block free

**Found by** the tests of operations.

**How it showed.** `status`, `query`, `pending`, `tag` and `serve` exit 1: "upgrade from version 0: the disk is full". Nothing is lost, and it opens once there is room.
Folders of versions 1 and 7 open there.

**Cause.** Only the identity tells that a folder is of version 0. So `Claim` must make that step durable before it marks the identity.

**Fix.** If the step can't be saved, an empty file, which needs no block, says so before the identity is marked. Each opening repeats the step
in memory until it is durable. Merely to excuse the lack of space would mark a folder whose step is never saved, and to go on
unmarked would let an earlier build meet what the later steps write.

**Test.** `TestClaim_onAFullDisk`.
