# A test damaged a copy that the store no longer used

**Found by** a full run of the tests on a busy machine.

**How it showed.** `TestNoReplayStartsFromACheckpointThatHasLostTheSameLeaf` failed with "nothing was damaged". It passed 600 runs on a quiet machine, and with a pause of 12 s at each of three places. Stopping its process at random brought the failure back.

**Cause.** In that run each leaf's hash was in the packs three times, which fits two frames and their parent. The harness's `Corrupt` damaged only the first frame in each pack.

**Fix.** It damages every frame of the chunk. The test is as it was.

**Test.** That one.
