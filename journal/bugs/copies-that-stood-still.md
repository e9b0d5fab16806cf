# Copies that stood still for three minutes

Two seeds of [the last check](../promise-checker.md#the-last-check) broke promise 17: 90 s after the last fault, `all_copies` was still false. `verify --all-copies` then exited 3 (15),
and the runs ended with no final root (16). Both have jumping clocks and a retention of 3 s. No answer was wrong, but without a final root nothing shows that no commit was lost.

## Seed 100020: the copier replayed collected roots
At 7666d2a8 a station retired while the others collected. One station then asked for 33 replays in turn, of roots that had been settled a few seconds before that collection.
Each failed after 5 s, for a chunk that nobody had. Meanwhile it lacked 163 segments of the head.

**The first guess was wrong.** A repair pass sees to 16 older roots at once, and searches no more after 16 failures, which would make about 32. So a pass was made to stop at its first failed replay.
The seed failed again in the same way, on another station, and that change was taken back.

**The cause** was the copier. It asked for a replay of each queued root whose top tree was lost, however many had failed, and the repair pass waits for the copier.
It stops at the first failure of a batch, as it does for segments, and the pass makes the head again if that is needed. `TestCopier_givesUpOnLostTopsAtTheFirstReplayThatFails` has 20 such roots.
The seed had failed in two runs of two. It passed its one run with the fix, at 21cccca7. It was not traced why that station lacked those top trees, or why its copier was so far behind.

## Still open
Seed 100040 failed at ed838ef8, with a load of about 180 on 32 cores. A split had healed, and a second later a station was wiped. The sequencer logged that it would redo 48 of that station's shares of published epochs.
Calls settled for the 5 s that the traffic lasted. Then all six stations said that they were checking their share, and logged nothing, for the three minutes until the run ended.
Their checkpoints lagged as long. `verify` failed on the wiped station's share of the commits.

The cause is not known. No replay failed, so it is not that of seed 100020. There are two guesses, neither tested:
- A replay waits for the published epochs that are making their own segments again (`holdsBack`), and one of those may have waited for a segment from the other side of the split. Such epochs end after three minutes.
- A replay of a root that is not yet copied begins after 2 s, and logs nothing if it finds nothing lost. A copier that asks for a hundred in turn would take as long.

One more run, at 21cccca7, was made to get the stations' stacks. They had all their copies 25 s after that fault, so it showed nothing.
