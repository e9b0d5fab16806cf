# Tests that failed now and then

`make test` runs once for each change, so a test that fails by chance blocks it. These were found by running the test binaries
again and again under the race detector, several at once on two or four cores. None showed a wrong answer.

| Test | Failed before | After | Cause |
|---|---|---|---|
| `TestFalseUncopiedEpochsMakeNoRoot` | 16 of 32 | 0 of 34 | An inbox settled the run, as it should |
| `TestAStationThatAnswersGarbageIsPassedOver` | 17 of 37 cases | 0 of 60 | The rogue was never given work, and the test went on for ever |
| `TestAFleetRebuildsWhatAReplayCannotMake` | 8 of 58 | 0 of 88 | A bug: the empty root was taken for the newest base |
| `TestACustodianIsSentOnlyWhatHasChanged` | 20 of 25 | 0 of 15 | The first scrub saved the index during the measurement |
| `TestAForkAcrossASplitIsReconciled` | Once | Not seen | It could not listen again after a restart |

## A root that a false epoch seemed to make
The test relayed a run to the stations, and had the rogue say that it had the run in hand, so that no inbox would settle it.
In each of 18 failures with tracing, an inbox had done so all the same, and the new root was, to the byte, what one peer computes from the commits.

- In 15, the restarted station had forgotten who relayed the run. It then asks only the run's custodians, and the rogue was not one.
- In 3, a station took the rogue for down, and so did not ask it.

Either way the inbox acts after about 8 s, which only a busy machine takes to reach the check. Until that check the stations now get only the run's chunks,
so no inbox lists it. The test passes with a pause of 12 s before each check (8 runs), and still catches both of these:

| Deliberate bug | Old test | New test |
|---|---|---|
| A job's name lacks the hashes of its old segments | Fails in 12 of 12 runs | Fails in 12 of 12, after the same six jobs, as the sums disagree |
| The offers of a revived epoch are settled | Not tried | Fails in 3 of 3, as the root changes |

Accepting any right root was passed over. It would not have caught the second bug.

## A rogue that got no work
A small epoch goes to whoever holds the old segments, and then to the nearest custodian. Distance is measured in the handshake, in steps of 20 ms, and
a busy machine made it anything up to 380 ms. Of the 20 cases that reached the rogue within 41 calls, 18 did so in the first and two in the 21st.
After 25 small calls the test now makes a large one, in which every station has a share. It fails if three of those don't reach the rogue. One always has.

## A replay from the empty root
Roots without a common sequencer's stamp are ordered by their times, which are in whole seconds. If an atlas was made and loaded within one second, a station
could take the empty root for the newest base of a replay. That gives the right segments, at the greatest cost, so the rebuild that the test waits for never came.
The empty root now sorts first. The test is unchanged.

## One edit that took 270 KB
The test measured whole stores. The first scrub, 10 s after a store opens, saves its index, which added 246 KB for the chunks of the load. The edit itself takes 24 KB.
It now measures the packs, with the same limit. It could not see chunks that were sent although the station had them, so it now counts the bytes that are built and
copied too. With the old segments left out of the request for a copy, those are 434 KB, and only the new count fails.

## Ports
The attack tests drew ports at random from a range that overlapped with that of `tools/scale`, so another test or process could take the port of a peer that was down.
That this caused the one failure is likely, but was not shown. `internal/testnet` now hands out ports in turn, on a loopback address of each process's own.
A wrong guess was that a node could finish closing before its listener had: listening again at once worked 20,000 times of 20,000.

## What is left
The root package has outgrown [its budget](make-test.md). Under the race detector, on two cores of a busy machine, 73 of its tests had ended after 15 minutes, and `go test`
gives up after ten. The test of a small call's cost with fifteen times the segments took 281 s. With less than two cores to itself, it twice ran out of its two minutes for the copies.
