# The shore's tests on a busy machine

**Found by** earlier runs of `make test` (K128 to K130, K133, K136).

Each test was run under the race detector, on 32 cores at loads of 50 to 450. The second column is from just before the shore's fixes, and the third from after them.

| Test | Failed, at `173a2ce3` | Later |
|---|---|---|
| `TestTopNodes/follow_the_vote` | 0 of 30 | 1 of 21 |
| `TestTopNodes/lost_with_the_sequencer` | 0 of 30 | 5 of 21; with the two changes below, 0 of 30 |
| `TestSegmentsThatAreLostWithTheSequencerAreReplayed` | 0 of 30 | 0 of 30 |
| `TestANewSequencerFinishesALargeEpochAndKeepsTheSmallCallsOfTheMeantime` | 1 of 30 | 0 of 30 |
| `TestAStationsRepairOfWhatIsLostForGoodEndsInTime` | 1 of 30 | 1 of 30 |
| `TestAProposalOutlivesAWitnessThatIsWipedDuringTheVote` | 0 of 30 | 0 of 30, beside all of its package |
| `TestARefillDoesNotSearchForTheLogsOfCollectedRoots` | 0 of 30 | 0 of 30 |
| `TestMangledOrdersCrashNoOwner` | 0 of 30 | 0 of 30 |

## Fixed
- **A call timed out while its top nodes were being replayed.** Each of its epochs failed for a lost chunk, so it was told that it was getting nowhere.
  A lane whose epoch fails beside such a replay now waits for it, and moves with it (the sequencer's scenario `lost-top`). It doesn't for a replay that repeats a failed one.
  Calls behind it wait too, even if they need none of those nodes. K129 had the same message, but did not repeat, so it is not shown to be the same.
- **`lost_with_the_sequencer` failed its set-up four times.** The station that confirms a root had begun to keep its top nodes, so none were lost. The test has those say that their disks are full.
  It also waits for the founder to lead. That is only a guess at its one failure before there were such stations.
- **A second large epoch followed an inherited one.** By the test's list of epochs, the same runs were offered again. An epoch took in such a call only once it was planned.
  An inherited one now takes those that came before (the scenario `offered-again-to-the-next`). With [the reserve](a-busy-standby-loses-an-epoch.md), that test runs beside the others again, as does the proposal's.

## Still open
- **A starved `repair` exits late:** after 4.7 and 5.0 s, with a timeout of 3. In a trace, its three waits took the 3.5 s that the clock allows. The work between them is neither progress nor on the clock.
  That took 0.1 to 0.5 s in 24 runs, and the test allows one. Putting it on the clock was weighed and not built: on a large store it takes minutes, and the rebuild would then have no time to fetch its commits.
  So that test still runs alone. `TestKnownBugAStarvedRepairExitsLate` has the same waits on a simulated clock. It has since been [narrowed](starved-repair-exits-late.md).
- **After a total loss, a station's `repair` had not ended after 92 s,** with a timeout of 2, in the checker's seed 11 at a load of up to 450. Four others took 42 to 85 s. They were refilling empty disks, which is progress. It was not traced.
  At a load of about 150 that seed passed once, beside a run of `173a2ce3`. Those repairs took 3 to 25 s, against 2 to 6, so a newer cause is not ruled out.
  Three more pairs ran side by side on three cores, with no other fault (`--seed 11 --rounds 0 --windows 0 --only total-loss --plain`). The emptied stations' repairs took
  1.7 to 4.8 s (seven of them), against 0.8 to 5.1 s at `173a2ce3` (eight). So the loss alone shows no regression. But these runs have few roots, and all those repairs exited 0: the slow case did not come up.
  A guess from the code, not confirmed: each pass of `Custodian.repair` takes the newest heads, and each root that is made again renews the clock, so traffic could keep a slow station's repair going. That loop is as at `173a2ce3`.
- **`follow_the_vote` found a station that had not been sent the top nodes.** All eight had missed pings for over a minute. The broadcast leaves out one that seems down, which then fetches them.
  Having the sequencer take one station for down repeats it, and fails no other check of the test. Otherwise 42 more runs passed: 16 raced, 16 on two cores and 10 with stops. The test and the broadcast are unchanged.
  To send to such a station all the same would let one whose disk hangs hold up the streams of its whole branch.
- **K133's two tests did not fail,** and are unchanged.

## Never raced (K136)
The packages `heartbeat`, `homes`, `peers` and `task` are raced now. Eleven of the tests that never are were raced once: ten passed, in 60 to 446 s, and none showed a race.
`TestManyMembersRequestsThatWaitDoNotFillAStationsMemory` ran out of time, which ended its package before the tests of very many tips and of carried commits. They stay out of `make test`'s raced runs for their time. `internal/db` was not raced.
