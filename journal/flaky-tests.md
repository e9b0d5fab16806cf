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
The first fix made a large call after 25 small ones, which was [looser](#a-separate-check-of-the-changed-tests). The test now starts another fleet instead, and fails if
eight miss the rogue. The rogue also waits to be pinged before it attaches. The sequencer has then timed a TCP connection to it, and not only a whole TLS handshake.

## A replay from the empty root
Roots without a common sequencer's stamp are ordered by their times, which are in whole seconds. If an atlas was made and loaded within one second, a station
could take the empty root for the newest base of a replay. That gives the right segments, at the greatest cost, so the rebuild that the test waits for never came.
The fix that stayed is `bf3f086`, which takes the root that holds the others, whichever they are. `05ea5e6` sorted the empty root first, and was reverted
as a narrower duplicate. The table's 0 of 88 is for that one; with `bf3f086`, [48 of 48 passed](recovering-from-a-loss.md#bugs-and-wrong-guesses). The test is unchanged.

## One edit that took 270 KB
The test measured whole stores. The first scrub, 10 s after a store opens, saves its index, which added 246 KB for the chunks of the load. The edit itself takes 24 KB.
It now measures the packs, with the same limit. It could not see chunks that were sent although the station had them, so it now counts the bytes that are built and
copied too. With the old segments left out of the request for a copy, those are 434 KB, and only the new count fails.

## Ports
The attack tests drew ports at random from a range that overlapped with that of `tools/scale`, so another test or process could take the port of a peer that was down.
That this caused the one failure is likely, but was not shown. `internal/testnet` now hands out ports in turn, on a loopback address of each process's own.
A wrong guess was that a node could finish closing before its listener had: listening again at once worked 20,000 times of 20,000.

## A faulty station that was asked for no rows
`TestNoRootIsPublishedWithRowsMissing/derived_rows` needs its faulty station to build some documents. Those go to the custodians of the old segments. There are five, each on three
of four stations, by the stations' random keys. Of 690 such fleets, seven had a station with none. Six of those stations were asked for no rows, and the seventh had taken the call.
All 40 that had one segment were asked. So load had no part in it. The test now checks such a fleet's root too, and starts another. It fails if three miss the station.

## Nodes that came too late
With its process stopped now and then, `TestNodesThatComeAsAStationGivesUpEarnNoSecondTimeout` failed 27 times of 64. A stop across the 0.4 s between the station's giving up and the boat's
makes both give up together. The boat then ends rightly, after one request, but without the node. The test now repeats just such a fetch, and only if it has measured a pause of 0.1 s:
64 of 64 passed. Its timeout and handler are the same. Without `noteGaveUp`, or without the margin, it failed three times of three.

## A separate check of the changed tests
Five changed tests were checked apart from the work that changed them, by running the versions before and after against deliberate bugs.

| Commit | Was the test wrong before? | Deliberate bug | Before | After |
|---|---|---|---|---|
| `f1114b9` | Yes: it took a right root from an inbox for a false one | A job's name lacks its old segments | Fails | Fails |
| | | A revived epoch's root becomes the tip | Fails | Fails, as the call can't be settled |
| `dcd98da` | Yes: it counted the index of the load against one edit | Each batch of marks writes 39 KB more | Fails | Fails |
| | | A copy doesn't name the old segments | Passes | Fails |
| `93f77d9` | Yes: it had no end if the rogue got no work | A small job is never given up, and the rogue is far away | Not tried | **Passes** |
| `f24534b` | Yes: it asked for what [format.md](../docs/format.md) rules out, the rewrite of a larger disk's pack | A collection stores the top trees that it lacks | Fails | Fails |
| `5378c6f` | Yes: it supplied the limit that it tested | The wait has no limit, or no slack for silence | Not tried | Fails for each |

Four are as strict as they were, or stricter. `93f77d9` was looser: the test used to pass only once a small epoch had reached the rogue, and now a large one would do.
That is required again, and the test fails with that bug. The case that `f24534b` no longer meets is in `TestCollectLeavesAPackThatItHasNoRoomToRewrite`.

Two changes to the product were read for ways to lose data, and none was found.

- **`7d9ec76`, repairs are not reported to other stations.** A station gives up a copy only when its custodians say that they have theirs, or when no retained root has it.
  Neither depends on the report, and the repairing station still asks for its heads and checkpoint to be retained. So a repair can only miss a root that has expired.
  Its own collection still spares what it has fetched, which `TestACollectionSparesWhatWorkUnderWayHasPut` now shows. Shelving the fetched runs is still ordinary
  work, so one slow batch of runs does hold the others' cut-offs back. That costs only space.
- **`c5ce812`, packs within the reserve.** A refused rewrite touches no pack. The second ingest writes the same keys and values as the first, from a layer that
  can't change meanwhile, so it does no harm if the first took effect after all. If both fail, the store is as it was after one failure before.

## A log of random writers
`TestIDIndex/reads_only_what_is_new` failed once in the full run, and 3 times in 113 by itself. It allows a lookup twice the reads with nine times the writers.
Those are random, so the log of 50 is sometimes one leaf, and that of 450 sometimes three levels. A level costs six reads, and the test now counts as if there were two.
The reads do grow a little with the writers, from about 29 to 41.

## A missing upper node counted as one
`TestTopNodes/a_call_fetches_its_own` failed in two full runs of two, and in none of 30 by itself: "the station lacked 1 nodes when
the call ended, and 282 after reading one record". It usually lacks 283, and then 282.

The test counted the highest nodes that are missing. A station that is told of late top nodes stores the vote's upper nodes only
after that, and may meanwhile learn the root by another way. It then lacks the tree's first node, which hides the rest. That is
allowed: a read fetches what it needs. A pause of 4.5 s at that point in `putFrames` gave "lacked 1 nodes" twice in two runs.

The test now reads the tree at the sequencer, and counts the lowest top nodes that the station lacks, with the same limits. It
passes with that pause and without it.

## A filler that was removed, and still took its room
`TestWithNoByteFree_ABoatListsHandsOverAndFreesItself` once found 3 MiB of 128 free after it had removed its filler, at a load of 120. Ten more runs passed.
The likely cause is that a child which another test has forked holds the file open until it starts its program. That was not reproduced. The test now truncates the file, which frees it at once.

## A rogue on the wrong side
Three tests of `test/attack` failed now and then since [two sides](two-sides.md). The stations' logs and the rogue's appointments showed two causes.

| Test | How often | Cause |
|---|---|---|
| `TestACallWhoseEpochsKeepFailingRunsOutOfTime` | 12 of 32 | The set-up. The rogue said at once that it was ready, before the second honest station had. So it was drawn onto the partner's side, whose orders it doesn't take, and the call settled without it |
| `TestAStationsFalseRowsMakeNoRoot`, and `TestRowsThatAreGarbageMakeNoRoot` with "asked: false" | 1 of 90, and 4 of about 110 | The set-up. The rogue was there for the first drawing, and became the partner. It stalled, was replaced, and was never asked for rows |
| `TestRowsThatAreGarbageMakeNoRoot/no_rows` | 4 of 224, and 36 of about 110 with folders in memory | **The sequencer.** An only station noticed that others had joined at its next tick. For up to 0.1 s it cut epochs with all of them on one side, and returned a call whose sums failed, with no second try |

No such epoch could be published, as its seal has one signature and `IsCurrent` refuses that. A new roster now ends the single side at once. The scenarios' `sides` no longer ticks, and they fail without that.

The rogue now says that it can't write until the honest stations have their sides and their shares (`attachBeside`). The tests' limits, work and checks are the same, and the set-up fails if the rogue is
on the other side. `TestMangledReportsCrashNoSequencer` and `TestARootFromAFalseDescriptionIsNotTakenToHoldItsBase` attach so too: the second could pass with its false rows never read.
With 8 or 32 copies at once on eight busy cores, each passed 32 times of 32, and the two that were rarest 128 times more. One further run was ended by the limit of the script that ran it.

## A known bug that failed for the wrong reason
`TestKnownBugAnOldImportThatIsOnlyHandedOverHasNoConflict` expected no conflict at all, and 17 times in 150 got one, of another field. The first guess was that the station's head was stale when it wrote. It was so
in 2 runs, and in none of those 17. They were the right ones: in the others the station had not yet settled the import, so the test would have gone on "failing" after a fix.
It now waits for that root, and expects the conflict of `n` without that of `sex`: 100 of 100.

## A sorted page that seemed to hold 41 MB
`TestSortedPage_HoldsNoWholeRecords` failed once in its package, and passed alone. The first guess was that it weighed parallel tests too, but it is not parallel. A profile showed the station's own
`LotWriter`: it holds the 40 MB of the test's import for 1.05 to 1.17 s after that has returned. If it let go between the sorted page and the plain one after it, their difference was the whole page.
The test now waits for that, and its sizes and limit are the same. It also weighs the sorted rows: it used to pass with rows that each pinned their whole record, as those are garbage before the first byte is sent.

## Two set-ups that raced on a busy machine
**`TestAnUploadGoesOnAtAnotherStation`** waited in vain for the start to be passed on. With six raced copies on each two cores, 4 of 24 processes failed within four runs, and each time the first station had no part either.
The gate passes its 210 kB at once, so the link can break before a starved station has begun to read the block. What it had only buffered is then sent again. The gate now holds the cut until the station has begun to read. There is still one try, with the same checks.
Under that load, 96 runs of 96 then passed. Our first repair tried a new boat if nothing was kept. A second reader found that looser, as it would miss a station that loses a start now and then, and proposed this one.

**The page's test of the keyboard** pressed Enter on *Edit* without waiting for the record to open. The browser's driver doesn't wait for a hidden button, so we take it that the key went to the row again. It now waits for the record. That was read from the code, and not reproduced.

## Not explained, as of folder 10
| Test | How often | What is known |
|---|---|---|
| `TestRetire_ConfirmsNothingMore` | Once, at a load of 200 | `retire` stood still for 60 s. Over 70 later runs passed, and then 216 with stops and 60 that shared one core |
| `TestCopyFromASlowBuilderIsTakenFromAPartner` | One in eight while its process is stopped now and then | It did not repeat. [One cause](bugs/copy-waits-for-a-slow-builder.md) of such a failure is fixed |

## After `30dd7ed6`
Four tests failed now and then. Each was rerun after its fix beside other work, at a load of 40 to 125 on 32 cores.

| Test | Cause | Runs since |
|---|---|---|
| `TestAnOldHeadOfWhichOnlyAShareIsLeft…` | [Jobs that nobody released](bugs/finished-jobs-hold-back-collection.md), and a wait for the wrong thing | 50 of 50, raced |
| `TestAllCopies_AskersShareARollCall` | [Its askers need not overlap](bugs/askers-of-a-roll-call-need-not-overlap.md) | 50 of 50, raced |
| `TestATransferGoesOnAfterARestart/one_block_up` | [A station dropped what had arrived](bugs/a-broken-link-drops-what-has-arrived.md) | 192 of 192, 16 at once on two cores. Before, 79 of 80 |
| `TestRecomputingMovesTheFleetOffAWrongRoot` | [A wrong base outvoted every sequencer](bugs/a-wrong-base-outvotes-every-sequencer.md) | 50 of 50, raced |

The first repair of the first test moved the station that it stops to the end of the fleet. That was sometimes the founder, whom the harness needs first.

Two seeds of the simulator, outside those of the tests, end in "stuck call". In 481 every job keeps moving, no job that is
needed is dropped, and roots keep coming, but each stage takes 400 to 900 simulated seconds and the run's time ends during the last call. It passed before the sequencer
released more jobs, which changes the draws. In 805226 the votes' numbers start again several times at the end. That is not traced.

**A seeded bug that the simulator showed by chance.** After the change to the release of jobs, none of the first 900 seeds showed "a replay of top
nodes never ends" as a `stuck replay`; 1924 and 2276 did. At that rate any change to the machines fails the test about every other time.
Seed 246 has such a replay, but another station's `false lag` was checked first, and hid it. The first repair accepted that violation too. A second
reader found that less strict, as the check for stuck replays could then be deleted unnoticed. So the test is as it was, and the simulator reports each station's
missing copy, stuck replay and lag together, so that none hides another. No second reader has seen that change.

## A disk in memory that deadlocked
`TestFailureAtEveryStep` once hung for the whole hour, in `CrashClone`. Pebble's `MemFS` takes one read lock twice in `Link`, `Lock` and `ReuseForWrite`, so a clone that arrives in between waits for ever.
The test had guarded `Link` alone. After a fault the store opens its index again in the background, and that calls `Lock`. The other side's goroutine was cut from the output, so this was read from the code.

Every test that clones a disk now uses `test/crashdisk`, which keeps all three apart from a clone. Its own test hangs without that.

## After `8e119f03`
| Test | Cause |
|---|---|
| `TestDryRun_ComesNearAndChangesNothing` | The product: [a deadlock in the sender of batches](bugs/a-sender-of-batches-waits-for-itself.md) |
| `TestNewSegmentsGetASecondCopy…` | The product: [a segment that was built in part](bugs/a-segment-built-in-part-stays-on-one-disk.md) |
| `TestAllCopies_AskersShareARollCall` | The test. A station whose heartbeats are a second behind proves `all_copies` by a busy roll, for its first 5 s and after each root. The test counted only the plain roll. That happened in 2 of 20 quick runs and in none of 72 starved ones, and the other station had answered twice each time, so no status rested on old answers. The test now waits for the heartbeats, and bounds both kinds |
| `TestDelivery_looksOnlyAtWhatMoves` | By the code: a connection's writer could claim to list it as moving, and be held up before it did. The reader then passed the answer on with the connection unlisted. Both steps are now under one lock. In 12 runs of 200 the answer also came before the write had returned and been counted, which the test now waits for |
| `TestALostBuildersShareIsBuiltAgain…` | The product: [a replay overtook a slow epoch](bugs/a-replay-overtakes-a-slow-remake.md) |
| `TestATransferGoesOnAfterARestart/many_records_down` | The product: [a saved start outlived its fetch](bugs/a-saved-start-outlives-its-fetch.md). One was left in 3 runs of 18, and the test allows one |
| `TestCrowd_aRestartDoesNotFetchTheClaims…` | The product: [a busy core made a station seem far](bugs/a-busy-core-makes-a-station-seem-far.md) |
| `TestACollectionDoesNotWalkTheRoots…` | The test. It passed only if its set-up was slow enough for the loaded root to expire: the collections then read 402 and 118 chunks, and otherwise 341 and 118, which is just over its third. A job that was not yet released added 47. It now dates that root and waits for the epochs, and read 402 and 118 in 30 runs of 30. Of the 118, about 90 are each root's own chunk, read seven times |
| `TestABusyStationRefersNewQueries…` | The product, in 2 of 300 runs: [a parcel was dropped just before its end](bugs/a-parcel-is-dropped-just-before-its-end.md). The test is unchanged |

These are traced or guessed at, and not changed. All failed only at loads of 100 to 330 on 32 cores.

| Test | What is known |
|---|---|
| `TestAnOldHeadOfWhichOnlyAShareIsLeft…` | A boat's station gives up 0.6 s before the boat would, so as to tell it why. But the station's wait is renewed by nodes that it can't pass on yet. If those take it over 0.6 s, the boat exits 3 with "may be busy", and not 1 |
| `TestAStationsRepairOfWhatIsLostForGoodEndsInTime` | [Local work is not on the clock](bugs/starved-repair-exits-late.md). Raced at a load of 60, it has 0.9 s to spare |
| `TestCrowd_aStationMovesItsOwnHead…`, `TestARunThatCannotSettleKeepsItsCopies` | Their set-ups' stations were starved for longer than a connection may be silent |
| `TestANeighboursCommitOnANewerRootIsReadAtSea`, `TestNeighboursCommit_IsReadPastASilentNeighbour` | Once each, at 330. Their reads have timeouts of 2 and 4 s, and a search for neighbours listens for one |
| `TestCopiesAreListedAndCompressedOnce`, `TestACustodianIsSentOnlyWhatHasChanged`, `TestNobodyJoinsInACutOffHarbour` | They did not fail again, and are not traced |
| `TestRevoke_ABoatLeavesTheRoot…` | Once. A station took 23 s to start, and did not trust its restart marker. It has not repeated. See below for a likely cause |

**All tests on a machine share one volatile folder.** In one run, `TestClonesOnBothSidesOfASplitLoseNothing` found a new writer, and the stations of two other attack tests
waited after a restart as if they had been rebooted. By its files' dates, `/dev/shm/tidewater-0` had been emptied just then. Nothing in `make test` was found that does so.
A peer whose clock is over three weeks ahead would, as under `checker run --clocks --plain`, so don't run one beside the tests.

## A swap that was not given its half second
`TestSequences` failed in two full runs, each time in another history with a swap. A swap waits 500 ms for what neither boat has, and otherwise carries the commit outside its head. That is allowed, but those histories go on as if it had not.
The package ran at `nice -n 19` beside the raced tests. Pauses of 0.62 s gave both failures, in 3 of 68 runs, and one of them at `8e119f03` too.

It now runs with the tools' tests, at the usual priority. The histories are unchanged, and a machine that stalls it for half a second can still fail them.

## A fleet that never formed
`TestAStationThatHasLostNotesChecksAllItsRunsAgain` failed once, in a full run beside all the reproductions, at a load of 100 to 145. It had passed in the run before, of the same code.
It never reached its subject: five stations took each other for silent, and a join gave up with "most witnesses have yet to note this token as used". The test took 162 s. That is not traced, and may be a stall of the product.
