# Five tests failed on a busy machine

Reproduction: `tests-fail-on-a-busy-machine`. They failed under the race detector at a load of 60 to 100, where a process can stand still for seconds.
Fourteen copies of three of them on two cores did not fail, so the causes are read from the code and the messages. Two were then made certain.
No test has more time or fewer checks than it had.

| Test | Cause | Fix | Shown by |
|---|---|---|---|
| `TestACollectionFetchesTheTopTreesThatItLacksALevelAtATime` | The product: a station's collection gave up a fetch after 5 s, whatever its caller's timeout | It waits as long as its caller says for the top trees that it can't go on without | `TestACollectionWaitsForATopTreeAsLongAsItsCallerSays` |
| `TestAFetchOfATopTreeThatIsPartlyLostEnds` | The product: a request that is slow for 1.5 s is left open and made again, and a node that both brought was passed on twice | A fetch passes each node on once | `TestANodeThatASlowRequestAndItsSuccessorBothBringIsPassedOnOnce` |
| `TestRowsThatAreGarbageMakeNoRoot` | The set-up: the rogue dialled once, and a dial between stations lasts 4.5 s | It dials again within its patience, as stations do | The message, "no answer", has no other source |
| `TestAColdQueryTakesFewRequestsWhateverTheDepth` | Probably the count: `Join` waits only 2 s for the directory, whose later requests were counted as the query's | The count starts once those have ended | Not made certain. A station that is silent for 6 s would also be asked again |
| `TestNamesAndSharedTagsReachAStationThatWasAway` | See [the list of members](partial-answer-exits-0.md) | | |

**Cost.** `gc --timeout 1m` on a station that can't get a retained top tree now fails after a minute, and not after 5 s. A fetch with a slow source remembers the hashes that come from then on.

## Two tests that skipped by chance
`TestAReaderCannotMakeAStationDistrustTheOthers` now picks a station that lacks a segment. `TestAStationThatRestartsNeedsNoOtherCustodianToCheckItsRuns`
starts another fleet if placement gives it no run to try. Both fail where they used to skip.

## Others that were seen later
`TestAWitnessThatMissesAVoteStillBringsItsFollowersTheRoot` could read only a bulletin that announces a root. It failed if frames or news of copies came first,
as they may while the load's root is still being spread. It now reads every kind, and still waits for the new root's announcement.

## The root package starves itself under the race detector
With this many tests, and other work on the machine, the root package failed four runs of five under `-race` on 32 cores: `TestVerifyAshoreFailsOverAndChecksCopies` each time, and once each
`TestAStationFetchesAgainWhatItHasCollectedIfAnotherRootHasIt`, `TestOldRootsGoUnlessTaggedOnAnyPeer`, `TestANewSequencerFinishesALargeEpoch…` and one that had [another cause](own-head-lags-a-call.md).
Each had run out of time, or seen a station taken for dead. A probe in that process found stops of up to 0.6 s, and notices that are sent four times a second came up to 2 s apart. Half of its CPU was the kernel's.

The product's part is mended: a caller of `verify --ashore` now allows a silence of three times the longest gap that it has seen (`TestASilenceIsJudgedByTheGapsBeforeIt`).
The other three were not traced, so a bug in the product is not ruled out, and they may fail again on a machine that has other work.
Running at most eight tests at once passed, with no stop of 0.3 s. That was tried and taken back: it lowers the load under which fault tests had failed, and mends nothing.

The next run, again beside other work, failed three more.
- `TestACollectionFetchesTheTopTrees…` failed as `TestAStationFetchesAgain…` had, so that is now traced. The product: a collection gave up on the witnesses after 5 s, whatever its caller's timeout.
  It now asks again while they are slow and there is time (`TestACollectionWaitsForASlowWitnessAsLongAsItsCallerDoes`).
- `TestABoatIsToldHowToSaveItsEdits…` could list the pending edits after a commit had settled again, but before a sync had told the boat so. It now waits for that sync too, and checks the same.
- In `TestMangledOrdersCrashNoOwner` the station ended its stream to the rogue. That was not traced.

In the run after that, `TestAMangledBackupMakesNoRoot` waited in vain for its stations to catch up between enlisting two rogues. Sixteen more runs didn't show it, so the cause is inferred: a rogue got on the roster
without joining, and a witness that hasn't seen a station join may wait for its records, which a rogue never gives. The rogues are now welcomed as a joining station is. No check has changed.

## Why the raced packages stalled
A profile of the raced root package put 38% of its samples in the kernel's flushes of other cores' TLBs. For each allocation over 64 KiB the detector maps its shadow memory afresh, and
each page of that then faults twice, and interrupts all cores that run the process. Stations make many such allocations: for their compressors, and for the padding that warms their connections,
which they send only when a connection was slow to make. So a stall brought more of them.

`make test` now sets `GORACE=clear_shadow_mmap_threshold`, so that the detector writes the shadow in place. No test, limit or number of tests at once has changed.

| The raced root package on 32 cores, one run each | Time | In user code | In the kernel |
|---|---|---|---|
| Before | 169 s | 1,096 s | 1,100 s |
| After | 118 s | 1,042 s | 287 s |

## Attempts to break the detector's setting
With and without `clear_shadow_mmap_threshold`, a planted race was reported in slices of 64 bytes, 8 MiB and 100 MiB, and none where goroutines only reused each other's freed memory.
The setting is read by the detector alone, and changes no test. It costs memory: a large allocation takes twice its size in shadow at once, even if it is never touched.

With the machine otherwise quiet, a probe in that process then saw no stop of over 0.4 s. Three runs of all tests beside other work, at loads of 50 to 115 on 32 cores, still failed some:

| Test | Cause |
|---|---|
| `TestASequencerThatSendsGarbageIsPassedOver` | The product: [a greeting ended a term](a-greeting-ends-a-term.md). Fixed |
| `TestAStationShowsWhatItHasJustSettledForABoat` | The product: [a limit of one second](own-head-lags-a-call.md). Fixed |
| `TestAReadOfACollectedRootEndsOnce…` | Probably the product: a read [asked only once](root-called-collected-while-a-peer-holds-it.md#a-read-that-waited-after-all) whether its root was collected. Fixed |
| `TestOldRootsGoUnlessTaggedOnAnyPeer` | It gives a new reader 1 s to learn that a root is collected |
| `TestANewSequencerFinishesALargeEpoch…`, `TestACollectionSparesTheCheckpoint` | Stations missed pings of 5 s, and their shares were built again. The first once had its large epoch cut anew, as a small call's segment was only on the sequencer that it closes. Waiting for that copy would spare the test a case that it meets in half its runs, so it is unchanged |
| `TestARefillDoesNotSearchForTheLogsOfCollectedRoots` | One search was made. Not traced: 500 runs by itself, starved or paused, made none. Two stalled requests in a row would cause one |


## Those four, starved and stopped
They were raced on cores that were shared with other work, at loads of 40 to 90. Starved, with up to eight of them to a core, none of over 60 runs failed. So their process was also stopped at random, with `SIGSTOP`.
No test has been changed.

| Test | When stopped | Cause |
|---|---|---|
| `TestANewSequencerFinishesALargeEpoch…`, `TestACollectionSparesTheCheckpoint` | 3 of 10 failed | The product: [a station counted its own stall against the others](a-stall-counts-against-the-others.md). With that fixed, 1 of 40 failed: the first test can still have its large epoch cut anew. Stations that are starved for 5 s while the process runs on are still taken for down, as they should be |
| `TestOldRootsGoUnlessTaggedOnAnyPeer` | 3 of 20 failed, with stops of 0.5 to 2.5 s | **Not fixed.** Its reads have a timeout of 1 s, and the process stood still during the question whether the root is collected. In the one that was traced, the read then exited 3, which is right |
| `TestARefillDoesNotSearchForTheLogsOfCollectedRoots` | None of 176 failed, with stops of 1.5 to 6.5 s | **Still not traced.** By the code, one search follows if the other station is taken for down and has been silent for 1.5 s, or if one request fails outright. The fix above removes one way to that |

A reader that doesn't know that its head is collected asks only once its timeout is spent, and has 0.8 s for that. It could ask sooner and keep the answer. But a read that a cut link
interrupts would then exit 1, though a boat might have sent the rest, so that was not built. The test would be sound with a read that must end long before its timeout, but that would give it more time.
So it may still fail where a process stands still for about a second.

## Traced at last
Again no test has been changed. The runs were raced, at loads of 40 to 100.

| Test | Cause | Fix | Shown by |
|---|---|---|---|
| `TestANewSequencerFinishesALargeEpoch…` | The product. Its large epoch was not cut anew, as had been thought: a second one followed it. A custodian stood still while it asked whether another station had the run in hand, took that for a no, and sorted and offered the run again | Its own stall counts as a second at most in that question too (`notInHand`) | `TestAStationThatStoodStillLeavesARunInAnothersHand` in `inbox` |
| `TestOldRootsGoUnlessTaggedOnAnyPeer` | The process stood still in one of two questions that take under 0.1 s: where the root is, and whether it is collected. On waking, the timeout fired before the answer was read | A wait whose timer is over 0.25 s late, in its last 0.5 s or after, ends 0.5 s after waking. It allows for that once (`op.alarm`) | `TestAProcessThatStoodStillGetsAMomentToReadItsAnswers` in `op` |
| `TestARefillDoesNotSearchForTheLogsOfCollectedRoots` | **Traced, and not changed.** With 40 copies at once on one or two cores, two failed. The only other station had been starved until it counted as down, or had left two requests unanswered for 4.5 s. The search was for data that the refill needs, and is the right step then | | |
| `TestACollectionSparesTheCheckpoint` | It did not fail again, with stops of 0.5 to 9 s | | |

Both new tests fail without their fixes. With its process stopped for over half of the time, `TestOldRootsGo…` can still fail if two stops fall into one question.
With stops of 5 to 6 s, about 3 s apart, `TestANewSequencerFinishes…` failed in one run of 67 after the fix. There the boat had made its call a second time, which also makes a second large epoch. Why it did was not traced.

**Cost.** A command whose process has stood still can end up to 0.5 s later than it would have on waking, for each wait that this happens to. That is also so on a machine too busy to run a timer within 0.25 s.
A station that stands still takes over a lost station's runs that much later. No format changes.

## At the end
Three runs of `make test` beside other work failed, at loads of 60 to 200. `TestSegmentsThatAreLostWithTheSequencerAreReplayed` was in all three, `TestOldRootsGo…` in two, and seven more failed at the highest load, most as their stations missed pings.
The first gives a `sync` a minute without progress, and its replay had not reached its second stage by then. With twelve copies on eight cores, that took 31 to over 40 s, as much with `fd2c534` as with `5205a2c`.
With two cores to itself it passed with both. No test was changed.

## After folder 6
`make test` ran twice beside other work. At `f4ffdb5c`, under a load of up to 140, no test failed for want of time. At `52bf28d5`, under 150, `TestSegmentsThatAreLostWithTheSequencerAreReplayed` did,
under the race detector, with epochs that kept failing for a lost chunk. It was not traced, and the test is unchanged.
