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

## Seed 100040: a ring of waits
Seed 100040 failed at ed838ef8, with a load of about 180 on 32 cores. A split had healed, and a second later a station was wiped. The sequencer logged that it would redo 48 of that station's shares of published epochs.
Calls settled for the 5 s that the traffic lasted. Then all six stations said that they were checking their share, and logged nothing, for the three minutes until the run ended.
Their checkpoints lagged as long. `verify` failed on the wiped station's share of the commits.

The cause is not known. No replay failed, so it is not that of seed 100020. There are two guesses, neither tested:
- A replay waits for the published epochs that are making their own segments again (`holdsBack`), and one of those may have waited for a segment from the other side of the split. Such epochs end after three minutes.
- A replay of a root that is not yet copied begins after 2 s, and logs nothing if it finds nothing lost. A copier that asks for a hundred in turn would take as long.

One more run, at 21cccca7, was made to get the stations' stacks. They had all their copies 25 s after that fault, so it showed nothing.

### What the evidence does show
- **Nothing was fetched.** A station that lags by 30 s, and has fetched nothing for half a second, tests its disk with a write of 142 bytes. Station 1 made that write twice a second for the 70 s in which it was polled, and the others' disks grew as fast.
- **All six were stuck themselves.** In a small fleet a station's word that it is whole doesn't depend on the others' passes. The only thing found on which all can wait without a limit is the sequencer's answer to a replay.
- **The three minutes are no clue to the cause.** The sequencer handed back the lead 180 s after its last large epoch, when that expired, and the run ended 2 s later.

The waits formed a ring. The checkpoint waited for repair passes, a pass for the copier, the copier for a replay, and the replay for published epochs, which stay until the checkpoint moves. None had a limit but the epochs' three minutes.
So one epoch that went on remaking, or one series of replays that found nothing, stopped every copy, even of segments that were there to be fetched.

**What closed the ring in that run was not found.** Each way for an epoch to stay remaking that was read in the code ends in a line of the log within a minute, and there is none.
Runs with a build that dumps stacks and the sequencer's state did not meet it again: five of the last three faults alone, and five of the seed up to that fault.

### The fix
Each of those waits only saves work, so each ends when what it waits for stands still (`custody/standstill.go`). That covers both guesses.

| Wait | Ends | Test that fails without |
|---|---|---|
| A replay for epochs | After 8 s. A large one waits while they move | `TestScenarios/held-back-replays` in the sequencer |
| The copier for a replay | After 15 s. The request stands, so no work is lost | `TestCopier_standstill` |
| The copier for a series | At the first replay that brings nothing | The same: 100 roots took 200 s |
| A pass for the copier | When that has brought no segment for 15 s, and isn't giving way | `TestPass_waitsForTheCopier` |

The copier logs a replay that it leaves standing, so a recurrence would name its root. The whole seed passed its one run with the fix, which says little, as it had passed without.
