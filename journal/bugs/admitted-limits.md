# What became of the limits that had been admitted

At d609c87 the documents excused some failures, some tests asked for less than they once had, and some failures had never been explained. This is each of them now.
**Open** names a test that is expected to fail, by what follows `TestKnownBug`. Numbers are those of [the promises](../../tools/checker/PROMISES.md).
A seed that *passed* was run once, at 9aa26e3. That is weak evidence, as a seed doesn't fix the timing.

| What | Verdict | By what, or why | Test |
|---|---|---|---|
| **Limits in place of a fix** | | | |
| 14: after a total loss, a sync outlives its timeout | Fixed | [Others' replays](other-replays-hide-a-stuck-lane.md) and [failing tries](halving-counts-as-progress.md) are no progress | Scenarios `other-replays`, `vain-epochs`, `stalled-plan` |
| 14, 41: `history` waits for each half-collected root | Fixed | [It doesn't insist](history-waits-for-each-collected-root.md), and [its waits share a timeout](history-waits-add-up.md). That it stops at collected roots, says so and exits 3, is what 41 allows | `TestTheWaitsOfAHistoryShareItsTimeout` |
| 17: `repair` skips older roots, and overruns | Fixed | [It goes on](repair-stops-at-the-head.md), [within its timeout](repair-outlives-its-timeout.md) | `TestARepairThatCannotMendTheHeadStillMendsOlderRoots` |
| 15, 55, 62: from 100 stations on, waits are 15 s longer | No bug | 62 says so, and a call whose timeout is shorter rightly exits 3. No fault test has that size | |
| 15: the call's own station has a hung disk, or reaches no relay | Fixed | [The boat calls elsewhere](a-station-whose-disk-fails-reads.md), and more relays are tried | `TestABoatLeavesAStationWhoseDiskHangsDuringItsCall`, scenario `far-relay` |
| 55: an epoch may be built again or replayed whole; small calls wait after a split | **Open** | [It costs only time](a-loss-costs-more-than-its-targets.md). A sequencer's return has no test | `…ALossCostsMoreThanItsTargets` |
| 56: calls time out after another's failed replay | Fixed | [Only a lane's own replays count](other-replays-hide-a-stuck-lane.md) | Scenario `others-vain-replays` |
| 57: new segments stay on one disk while two custodians are down | Mostly fixed | [A stand-in copies them](a-rebuild-waits-for-a-station-that-is-down.md). What it misses can be made again from the commits | `TestNewSegmentsGetASecondCopyWhileTwoOfTheirCustodiansAreDown` |
| 46: packs from a larger disk | Fixed | [Journal](a-pack-from-a-larger-disk-cannot-be-collected.md) | `TestAFullDiskCollectsAPackFromALargerOne` |
| 10: after a total loss, `fresh` may lack anything | No bug | Nobody is left who knows what was lost | |
| 19: a station answers before it has caught up | Fixed | [Journal](station-answers-before-catching-up.md) | `TestAStationThatHasLostItsRosterDoesNotTakeItselfForAlone` |
| 37: a rebuild waits 15 minutes | Fixed | [Journal](a-rebuild-waits-for-a-station-that-is-down.md) | `TestWhatIsLostIsMadeAgainWhileAStationIsDown` |
| 63: some queries read the whole atlas | No bug | No index is promised for them, and the answers are right | |
| A part of an answer exits 0 | Fixed | [Journal](partial-answer-exits-0.md) | `TestAPartOfAnAnswerIs503UnlessItIsAskedFor` |
| **Tests that were loosened or lost** | | | |
| Two tests of collection were deleted (06fd40f) | Restored | Byte for byte. Five more that the journal names are gone, each with its code or for a successor | `TestAReadOfTheHeadOutlastsAnyRetention` |
| The large profile let `history` fail | Restored | It must succeed, with the long timeout | The checker |
| Seven tests left the race detector | Five are back | [Two can't finish there](../changed-tests.md#the-race-detector) | |
| The simulator's calm excused any busy fleet | Stricter | Not one that builds a job again while no disk gets anything new. Ten minutes flat was wrong: seed 270217 sorts one call for 25. Seeds 270001 to 273000 pass | `TestAFleetThatRepeatsAJobInVainGetsNoMoreTime` |
| It excuses a change of roster, and a small epoch that fails; six moments, and 18 and 45 s | **Open** | The product fails all four when they are asked for. Segments on one disk at the vote are the design | `…ALossCostsMoreThanItsTargets` |
| A hostile station needn't be asked for a copy | Restored | The trial goes on until it is, and fails after six turns | `hostile-station` |
| The full station got no packs from a larger disk | Fixed | As 46 above | |
| A small call's cost is a mean | As strict | A mean sees work that the lowest sample hid. The allowance is for heartbeats that are counted, and none is made for chunks | |
| Resuming a pull had no test | Restored | On real streams. It fails if the key is one too high, or is ignored | `TestACutPullResumesAtItsLastKey` |
| The checker can't fail on lateness, rebuilds, or damage that `repair` hides | Fixed | The drills time stuck calls, keep a builder away over a restart, and verify before any repair. Rebuilds cost only time, and are still just counted | `timeouts`, `builder-away`, `decay` |
| Two tests skipped by chance; `FuzzDecodeEdit` failed | Fixed | [They fail instead](tests-fail-on-a-busy-machine.md), and [it was wrong](fuzz-decode-edit-fails.md). Those that need root, a LAN or QGIS still skip without, and `make test` still doesn't fuzz | |
| A mutant's run waits 90 s for each lost root | No bug | It is caught, though slowly | |
| **Failures that were not explained** | | | |
| Seed 31022 lost seven commits | Fixed | Its history was read again, and fits [the inference](../all-copies.md): of 11 disks only station 1's had made just seven commits, and it was rolled back during its only sync, which exited 1. The seed passed | `TestAllCopiesWaitsForCommitsThatAreHandedOverButNotSettled` |
| Seed 67018 and its like, 51021, 41006, 41008 | Those causes are fixed | As 14 and 17 above. The first and 51021 passed. But another run of 67018, on a later build at a load of 120, **failed anew**: a `history` after the total loss took 92 s. It was [following a long trail](a-long-history-goes-one-edit-at-a-time.md) | `TestAFetchOfATopTreeThatIsPartlyLostEnds` |
| Seeds 51027 and 62013: `gc` did not end | Fixed, by inference | It no longer gives way while an operator waits. Both seeds passed | `TestACollectionGivesWayToCallsUnlessItIsWaitedFor` |
| Seed 52017: a hostile station held up calls | Fixed, by inference | [Three](a-passed-over-station-holds-up-calls.md) [such](a-silent-station-holds-a-call.md) [ways](one-faulty-station-stops-large-calls.md) have been closed since. The seed passed | Scenario `shirking` |
| 250 stations: a chunk that nobody had, the collapse, a stall of 175 s | **Not explained** | The logs are gone, and that size was not run again. The suspected causes have tests on small fleets | `TestSegmentsThatWereNotCopiedBeforeARestartAreFoundWithoutASearch`, `TestRunsAreShelvedSideBySideHoweverFewTheCores` |
| Seeds 218, 7056, 8039, 8040, 4104 and 20 | Fixed, by inference | None lost data. The rounds of the first two are gone, and [the others' causes](../bugs-found-by-faults.md) have tests | `TestRunsStayShelvedWhileOthersAreFetched` |
| Seed 31027 | No bug | Both lines were bad, and the judge now says exactly which must be named | |
| A replaced connection; a port that was taken; `verify`'s damaged copy; `FuzzAmendment` | Not reproduced | [The first](../attacking-the-epochs.md#a-connection-that-was-replaced) was forced and fixed. The others were most likely the tests' own, and were not tried again | |
| **Bugs that only the journal mentioned** | | | |
| `revert` of an import that wrote nothing | **Open** in part | [Journal](revert-undoes-another-commit.md) | `…AnotherPeerUndoesTheCommitBeforeAnImport…` |
| A fast clock in a fleet of two | Fixed | [Journal](fast-clock-in-a-fleet-of-two.md) | `TestInAFleetOfTwoAFastClockTakesNoRootFromTheOtherStation` |
| One sector takes both copies of the head; a deleted pack goes unreported | Fixed | [They lie apart, and a receipt lists the packs](lost-commit-is-not-reported.md). Other notes' copies are still adjacent: that loss is reported, and a station then catches up | `TestASavedBatchOutlivesAnySector`, `TestALossIsReportedUntilItIsDismissed` |
| A copied folder withdraws a tag (30) | **Open** in part | [Only for a copy that has never called](copied-folder-gives-up-a-tagged-root.md) | `…ATagLapsesForACopyThatHasNeverCalled` |
| Two members get one shared tag (61) | Fixed | [The witnesses decide](shared-tag-moves.md). A hostile station [can still mislead a boat](a-hostile-station-moves-a-shared-tag.md) | `TestAStationThatIsHeldUpTakesNoTagFromAnother`, `…ABoatThatReachesTooFewWitnessesBelievesAHostileStationsTag` |
| A row that was dropped at sea stays | Fixed | [Journal](dropped-row-stays-at-sea.md) | `TestASyncRemovesTheCopiesThatAnImportAtSeaCouldNot` |
| Another's revert doesn't clear an importer's log | No bug | The same file must not undo that member's delete (33). The import says that `--replace` would, and it does | |
| Equal values are conflicts in a crowded record | Fixed | [Journal](equal-values-are-conflicts-in-a-crowded-record.md) | `TestEqualValuesOfACrowdedRecordAreNoConflict` |
| `--taxon` with an author; a misspelt field | Mostly fixed | [Authors](taxon-depends-on-case-and-authorship.md), with what is left, and [fields](mistyped-field-matches-nothing.md) | `TestTheRecordsShowWhetherAWordIsAnAuthor`, `TestAMistypedStandardFieldIsRefused` |
| GDAL drops late fields | Fixed | [Journal](gdal-drops-late-fields.md) | `TestTheSchemaHasFieldsThatComeLate` |
| A false `fresh` (10) | **Open** in part | [Changes of the witnesses](third-site-false-fresh.md) are mended, and [snapshots](witness-from-a-snapshot-says-fresh.md) in part | `…AWitnessResumedWithItsMemoryPassesForCurrent` |
| Importing an export loses its credits | Fixed | [Journal](importing-an-export-loses-credits.md) | `reimport.txtar` |
| An owner that spoils the sums keeps its share | Fixed | [It is found and passed over](one-faulty-station-stops-large-calls.md), as real processes [showed too](../promise-checker.md#the-formats-and-a-station-that-builds-wrongly) | `TestNoRootIsPublishedWithRowsMissing` |
| An order of over 80 MB is dropped | Fixed | [Journal](oversized-order-poisons-the-lane.md) | `TestNoOrderGrowsWithTheHistory` |
| A fault in the base stops edits of that record | **Open** | [Journal](a-wrong-base-stops-edits.md) | `…AnEditOfARecordThatTheRootHasWrongWaitsForRecompute` |
| A full station can't collect | **Open** in part | [A lost top tree is mended, and a used reserve is not](a-full-station-cannot-collect.md) | `…ADiskWhoseReserveIsUsedUpCannotCollect` |
| Every named base has lost segments | Fixed | [Journal](returned-roots-are-not-replayed.md) | `TestASegmentThatManyRootsShareIsReplayedFromBeforeTheOldest` |
| A commit whose ancestor is lost waits for ever | Fixed where it can be | To settle it would break 7. It [keeps no station from retiring](waiting-commit-blocks-retire.md), and its boat [is told how to save its edits](restored-stations-strand-boats.md) | `TestACommitThatCannotSettleIsHandedOn`, `TestABoatIsToldHowToSaveItsEditsOnceItsBaseIsLostAshore` |
| Lengths in a Parquet page | Fixed | [Journal](parquet-kills-the-peer.md) | `TestAPageCannotHoldMoreThanItClaims` |
| A revoked station's names and tags | Fixed | [Journal](a-revoked-station-still-moves-shared-tags.md) | `TestARevokedStationsTagsStayAndItMovesNone`, `TestNoVersionIsTooHighToBeDeleted` |
| Chunks that nobody asked for are stored unread | Fixed | [Wrong ones are found](what-a-hostile-station-can-send.md). Sound ones change no answer | `TestAWrongChunkThatNobodyAskedForIsFoundUnread` |
| A station's false rows | **Open** | [The same file](what-a-hostile-station-can-send.md) | `…AStationsFalseRowsMakeAWrongRoot` |
