# A test failed if the opening found its damage before the repair did

**Found by** a full run of the tests on a busy machine.

**How it showed.** `TestNoReplayStartsFromACheckpointThatHasLostTheSameLeaf` failed with "nothing was damaged". It passed 600 runs on a quiet machine, and with pauses of 12 and 33 s at each of three places. Stopping its process at random brought the failure back.

**Cause.** In those runs the store had counted all 19 damaged leaves before `Repair` was called, so its scrub found no more. The root was rebuilt all the same. Which read of the opening meets them was not traced. A first guess was wrong: that the leaves were stored twice, and only one copy damaged. The second copies were the repair's.

**Fix.** The test wants the store to have found as many damaged chunks as it doomed, whoever read them first.

**Test.** That one.
