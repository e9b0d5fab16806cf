# The tests that changed between d609c87 and 56b416f

They were checked apart from the work that changed them, for limits, timing, workload, seeds and judges. **Four were looser,** and have been made strict again: the checker's judge,
the rogues that are welcomed, the search by prefix (twice), and the model of edits. Two test functions of d609c87 are gone, and 20 that were added by 3d70ca8.
[Every changed file](#every-changed-file) has a verdict, and [each function that is gone](#test-functions-that-are-gone) a replacement.

## Up to 3d70ca8

| Change | As strict as before? |
|---|---|
| Checker: `campaign.go`, `main.go`, `run.go`, `history.go`, `traffic/peer.go`, `traffic/errands.go` | Yes. They add the drills, and record each call's timeout |
| `judge/judge.go` | **Not quite.** Any call that printed `truncated` was excused from having to succeed, and only `checkListing` made up for it. Now only a `history` is, with exit 3 and short retention. That a part must exit 3 is new, and only drills may expect exit 2 |
| `judge/accounts.go`, `traffic/finish.go` | Stricter: cut histories are judged, and the large profile's `history` must succeed again |
| `disk.go` | Yes. The same dice flip the same bits, and a second one in half the bytes, as a store now mends one |
| `upgrade.go`, `mutants.go` | Yes. A boat of protocol 1 must now be refused, [on purpose](bugs/early-protocol-1-boat-misreads-records.md). The mutant is the same bug |
| Attack tests: rogues are welcomed (3d70ca8) | **No.** No check changed, but no test met a station that gets on the roster without joining any more, and [the product does stop for one](bugs/a-station-that-nobody-saw-join.md). A test now shows that every time |
| `restored_test.go` waits for one more sync | Yes, and it now demands that sync's advice too. `pending` can only go by what the boat has been told |
| Simulator: `check.go` | Yes. Sums may disagree only while a station loses rows, in a new last phase. A boat whose call fails after calm calls once more, and that call must end too |
| `storm.go`, `station.go`, `network.go`, `jobs.go`, `custody.go` | Yes. Without a flaw they draw the same dice and do the same. A job says that it moves every 0.4 s, as real ones now do |
| `sequencing.go`, `votes.go`, `storage.go`, `calls.go`, `capacity/station.go` | Yes. They follow new events of the machines. An old disk loses the witnesses' past too |
| `flaws.go`, and the three new test files | They only add checks. The fixed seeds and the seeded bugs are unchanged |

## The race detector
No test that was raced at d609c87 had left it: all that were added to `TOO_LARGE_TO_RACE` were new. Each on that list was then raced once, two at a time, at a load of 45 to 110. **None showed a race.**

| Tests | Under the detector | Now |
|---|---|---|
| The three of crowded records, `…ASegmentUnderANode…`, `…AHistoryThatEndsAtCollectedRoots…`, and five of the seven that had left it earlier | Passed, in 3 to 86 s | `make test` races them after the others, which took 222 s more at a load of 110 |
| `…AnyAmountOfCarriedCommits…` | Passed, in 200 s | Not raced. `TestCommitsGoAshoreInAsManyCallsAsItTakes` races instalments, of calls and of swaps |
| The two `…WithVeryManyTips…` | One passed. In the other `gc`, its last step, ran out of time | Not raced. Only their size is special, and other attack tests take the same paths |
| `…ASmallCallCostsEachStation…`, and three `…InALargeFleet…` | Ran out of time while setting up | Not raced, so **no raced test has over 25 real stations** |

## The tests that were made strict again, checked apart
| Change | Verdict |
|---|---|
| `hostile-station` takes up to six turns | Stricter, by reading. The first turn draws the same dice, each is judged, and a run that never has a copy asked for now fails |
| `judge.go` | Stricter, by reading. Its one excuse is a part of the old one |
| The simulator's calm | Stricter than at d609c87, by reading: it gives up in one more case, and in none fewer |
| `TestACutPullResumesAtItsLastKey` | Stricter than the old one, as it uses real streams. It failed when a pull went on just after its last key |
| `cutOffSite` | The same seeds, calls and limits |
| The known bugs of a patch of a lost record, an undecodable head and a copy's tag, now ordinary tests | Each has its old checks, and more |

## Later changes, checked apart
| Change | As strict as before? |
|---|---|
| `TestASearchByPrefixPassesOverASilentStation` | **Not quite.** One try in place of eight, and a station that never answers, are stricter. But the station that asked had become the boat's own, and it might take all of its timeout, where it had had seven eighths. Both are put back. Without the fix, all three askers fail |
| `backUpImportLog` | Yes. It puts the notes in `made/` back too, as a real backup would, and no check has changed. Both of its ordinary tests fail without the look at the record, and that of a revert fails without `undid` |
| `flood_test.go` | Yes. One member sends the same 7 × 17 requests, against the same 700 MiB. A request that can't be opened is now passed over, as the fix ends connections. Without the fix the station holds 1,295 MiB. The known bug is a new case, of 24 members |

Some tests try again until they pass, as a busy machine may stand still. Each of these was run once with its fix taken out, and **failed in all its tries**.

| Test | What was taken out |
|---|---|
| `TestAPlanWaitsOnlyAShareOfTheTimeoutForCounts` | The request's `Patience` |
| `TestASilentStationLeavesTimeToAskABoatForItsRoot` | The shorter limit in `locate`, and in another run that of `beforeBoats`. Between them, all nine checks failed |
| `TestNodesThatComeAsAStationGivesUpEarnNoSecondTimeout` | `noteGaveUp` |
| `TestABoatAtSeaDoesNotWaitForAStationInEveryRequest` | `neighboursIfAdrift` |
| `TestMembersAreListedByTheStationThatWasJustFound` | `directory.Reached` |
| `TestTagsAreClaimedAlthoughAnEarlierStepHasSpentTheTimeout` | The new debt in `op.Afresh` |
| `TestARefreshWhoseRecipesDoNotComeLeavesTimeToFetchLeaves` | Half the timeout for recipes, and the walk after that. With only the half taken out it passes at its first try, as a walk on loopback needs almost no time. So this test doesn't pin the half, and [another does](#fixes-that-no-test-had-been-seen-to-fail-without) |

## Every changed file
Files that only gained tests, or imports, are left out. "Set-up" means that the change only gets a test to the state that it was always about, and touches no check, limit or seed.

### From 3d70ca8 to 56b416f
| File | Change | As strict as before? |
|---|---|---|
| `internal/exchange/share_test.go` | A search by prefix has a timeout of 16 s, where it had 2 s | **No.** With a fixed wait of 2 s put into `locate`, it still passed. `…WithinAShortTimeout` has the 2 s again, for all three askers, and fails with that wait in all its tries. The test of 3d70ca8 passes unchanged too |
| `edits_model_test.go` | A combination may drop a row that a resolution has rejected | **No.** The alarm was false, but the excuse held for any such row, even one that every side of the conflict had, or that one side had brought back. Now the row must have been there before, and a side must have left it out. Seasons 0 to 39 and 1052 pass |
| `late_test.go` | In `TestAReadAsksAgain…` a boat attends | Yes, for what it pins: it fails if the read asks only once. But without the boat it would fail today, as a read at a station that is alone [waits for its timeout](bugs/root-called-collected-while-a-peer-holds-it.md#a-read-that-waited-after-all). That cost is on purpose, and has its own test |
| `internal/attack/rogue_test.go` | `rogue` tries again until it is admitted | Yes. Set-up, as `join` does the same. Only "unreachable" is tried again, so a refusal still fails the test |
| `internal/attack/garbage_test.go` | The station of `enlist` notes tokens | Yes. Set-up: nobody could join beside it otherwise. It answers as an honest witness would, so these tests don't try a witness that lies about a token |
| `internal/attack/rivals_test.go` | The known bug of a cut-off station is an ordinary test | Yes, line for line |
| `oldroster_test.go` | Six restored stations lose their spare rosters too | Yes, and the fault is harsher. With the spare, they would never reach the state that these tests are about |
| `test/sim/election_test.go` | The run is moved into `cutOffSite` | Yes. The same seeds, outage, calls and limits |
| `test/sim/check.go`, `copies.go`, `world.go` | Calm ends sooner if jobs repeat in vain; `anyRoster` | Stricter. Neither draws a die |
| `Makefile` | `GORACE`, a cache directory, and two lists | Yes. No test that was raced has left the detector, and ten more are raced. The wider `InALargeFleet` and `MembersRequestsThatWait` match only new tests besides, which `test-fleets` runs. The `trap` keeps the exit status |
| `tools/checker/judge/judge.go`, `mutiny.go` | See above | Stricter |
| `tools/checker/drill.go`, `rig.go` | Each peer has its own cache, and loses it with its disk | Yes, and harsher. So no drill restores a disk beside a spare roster; `restored_disk_test.go` does |
| `collect_test.go` | Four stations join before any is enlisted | Yes. Set-up: a join needs most witnesses, and these are shut |
| `repair_test.go` | 200 hopeless roots for one, and searches are counted | Yes, for the [new rule](bugs/repair-stops-at-the-head.md). It pinned a repair that left older roots broken |
| `roles_test.go` | Three more methods are open to boats | Yes. They are new, and meant for boats. None that was closed has been opened |
| `safe_test.go` | A tag is removed in a copy of the folder | Stricter: both ways round, and the root must go in the end |
| `credits_test.go`, `names_test.go`, `undo_test.go`, `knownbugs_shore_test.go`; `latehistory_test.go`, `order_test.go` and `unmended_test.go` in `atlas`; `internal/index/taxon_test.go` | Known bugs have become ordinary tests, or narrower | See the next section |
| `internal/directory/directory_test.go` | Two entries of one root, for two roots | See the next section |
| `internal/directory/share_test.go` | A station's forged entries are planted | Yes. Set-up: `merge` now refuses them, and the station would not have been misled |
| `cmd/tidewater/testdata/any/revert.txtar` | A mistyped field exits 2 | Stricter. The old warning is still checked, in quotes |
| `main_test.go`, `script_test.go` and `terminal_linux_test.go` in `cmd/tidewater`; `folder_test.go`; `scenario_test.go` in `intake`, `quorum` and `sequencer` | A cache directory, a controlling terminal, a version's number, new commands | Yes. Set-up. No line of any scenario has changed or gone |

### From d609c87 to 3d70ca8, where the first table doesn't say
| File | Change | As strict as before? |
|---|---|---|
| `internal/attack/follow_test.go` | The rogue opens a new stream for each mangled offer, and when it gets no orders | Yes. Still 40 offers and 60 orders. On one stream it would be left out after its first spoiled sum, and the rest would test nothing |
| `internal/attack/reads_test.go` | It picks a station that lacks a segment | Stricter. It fails where it skipped |
| `internal/attack/uncopied_test.go` | It waits until the false epoch is live, and looks for that epoch's own rows | Stricter, as any pull used to count. A base without a top tree has no rows to pull, and must be seen to be given up. The same bases, and the same check of the root |
| `internal/attack/garbage_test.go` | Up to 40 fleets, for 8; dials are tried again | Yes. Another fleet is started only if the rogue got no work in the last, and a wrong answer in any of them fails at once |
| `internal/attack/forks_test.go` | A sync before a commit on a merge | Yes. That commit is now refused before the sync, and the test demands that |
| `collect_test.go`, `names_test.go`, `repair_test.go`, `upkeep_harness_test.go`, `internal/version/upgrade_test.go` | All stations collect a root before it is called collected | Yes. One station's word was [the bug](bugs/root-called-collected-while-a-peer-holds-it.md). `awaitCollected` asks more: every station's mark, and a read at each |
| `sums_test.go` | The call must settle without the faulty station | Yes. It pinned a wait for ever. An epoch must still fail, and the root is now checked against its commits |
| `freshness_test.go`, `timeout_test.go`, `placement_test.go`, `internal/api/api_test.go`, `credits.txtar`, `season.txtar` | Exit 3 for a doubtful or partial answer; a put no longer waits; no skip | Stricter |
| `crash_test.go` and `serve_test.go` in `cmd/tidewater`, `internal/chunk`, `internal/member/roster_test.go`, `upkeep_harness_test.go` | Two bits are flipped, or both copies of a journal | Yes. One is now mended, and would test nothing |
| `import_test.go` and `offline_test.go` in `atlas`, `internal/link/attack_test.go`, `coldquery_test.go`, `feed_test.go`, `internal/record/parse_test.go`, `internal/version/scan_test.go` | Set-up, for new rules and messages | Yes. In `link` the test now bars the token itself, as a station does; `TestARevokedKeyThatShowsItselfHasItsUnusedTokenBarred` checks the station |
| Scenarios of `quorum` and `sequencer` | A station without a vote saves a memo, and needs most witnesses; a replay of an unrelated root is no progress | Yes, for the new rules. In `lives`, that station is now rebooted, as its memo would let it skip the question. `doubted-replay` is now `useful-replays` |

## Test functions that are gone
Eighteen were tests of known bugs. Each was taken from 3d70ca8 and run against 56b416f, without its mark. **Fourteen pass as they were.**

| Gone | As it was, at 56b416f | Replaced by |
|---|---|---|
| `TestTheEarlierOfTwoTagsStandsInEitherOrder`, of d609c87 | It pinned a shared tag that moves to whichever root claims the earlier time | `TestTheEarlierOfTwoEntriesOfATagStandsInEitherOrder` for one root. For rival roots, `TestAStationThatIsNotRevokedMovesNoTag` (with an earlier time too) and `TestATagThatAnOlderBuildDeletedDoesNotComeBack` (two witnesses against one). The old rule always ended in agreement, and the new one doesn't if the witnesses are evenly split |
| `TestARepairThatCannotMendTheHeadSaysSoWithoutGoingThroughOlderRoots`, of d609c87 | It pinned a bug | `…WithoutSearchingForOlderRoots`, and `…StillMendsOlderRoots` |
| `TestADoubtfulTaxonIsExplained` | The records now decide one of its five names | `TestAThirdWordInOneCaseIsExplainedIfNothingMatches` has the other four, and `TestTheRecordsShowWhetherAWordIsAnAuthor` that one |
| `TestTheRefusalOfARowWhoseRecordWasDeletedGivesAdviceThatWorks` | That refusal is gone | `TestACorrectedRowIsInConflictWithTheDeleteOfAReplacedRecord`: the same steps, and every value is checked |
| `TestKnownBugACutOffStationServesASecondMemberOfAToken` | Passes | `TestACutOffStationServesNoSecondMemberOfAToken` |
| `…AFounderFromBeforeTheOthersJoinedTakesItselfForAlone` | Passes | `TestAFounderFromBeforeTheOthersJoinedDoesNotTakeItselfForAlone` |
| `…AHeadThatCannotBeDecodedStopsTheOpening` | Passes | `TestAHeadThatCannotBeDecodedIsMadeAgain` |
| `…ALogOfManyWritersFollowsASlowClock` | Passes | `TestALogOfManyWritersIsInOrder` |
| `…APatchOfALostRecordStopsReadsAtSea` | Passes | `TestAPatchOfALostRecordLeavesTheKeptAreaReadable` |
| `…ARevertOfVeryManyDataSetsLeavesTheirCreditsIncompleteForGood` | Passes | `TestARevertOfVeryManyDataSetsKeepsAllTheirCredits` |
| `…ASearchByPrefixWaitsForASilentStation` | Passes | The two `TestASearchByPrefixPassesOverASilentStation…` |
| `…ASyncNamesAConflictThatItsLaterCommitsEnded` | Passes | `TestASyncNamesNoConflictThatItsLaterCommitsEnded` |
| `…ATagThatACopyRemovesLapsesWhileTheOriginalIsAway` | Passes | `TestATagThatACopyRemovesHoldsWhileTheOriginalIsAway` |
| `…AnImportOnACollectedRootRefillsAnEmptiedRecord` | Passes | `TestAnImportOnACollectedRootDoesNotRefillAnEmptiedRecordInSilence` |
| `…AnotherPeerUndoesTheCommitBeforeAnImportThatWroteNothing` | Passes | `TestNoPeerUndoesTheCommitBeforeAnImportThatWroteNothing` |
| `…KeepIsSilentAboutCreditsThatItLacks` | Passes | `TestKeepSaysThatCreditsAreOutOfReach` |
| `…RetiringTheLastWitnessThatHasARootMakesAStaleOneFresh` | Passes | `TestRetiringTheLastWitnessThatHasARootMakesNoStaleOneFresh` |
| `…TheWaitsOfAHistoryAddUp` | Passes | `TestTheWaitsOfAHistoryShareItsTimeout` |
| `…AMemberThatJoinedInACutOffHarbourIsNotListedElsewhere` | Its join is refused | `TestNobodyJoinsInACutOffHarbour` |
| `…ALittleKnownAuthorWithoutAYearIsTakenForAName` | **Fails,** as it has no records, which now decide | `TestTheRecordsShowWhetherAWordIsAnAuthor`, and a narrower known bug |
| `…TwoUsersOfOneFolderShareWhatTheyHaveListed` | **Fails,** as both its lists come from one Go caller that doesn't set `Shared` | `TestUsersOfOneFolderDoNotShareWhatTheyHaveListed`, and a test with real terminals |
| `…StationsThatMissedARevocationServeThatBoat` | **Both halves fail.** The first ignores that `revoke` exited 3, with two of three stations down | `TestRevokeFailsWhileTwoStationsCouldTakeTheMembersCommits` demands that exit. The second half stayed a known bug |

## Skips added since d609c87
| Skip | Why it hides no bug |
|---|---|
| `TestAPartOfAnImportIsNotReverted`, under `-short` or the detector | `make test` runs `internal/atlas` whole, without either |
| `TestAStrangersAnnouncementsHideNoNeighbour`, without 127.0.0.2 | Linux always has that address. The skip comes before the product is asked anything |
| `TestAStationThatHasLostARevocationWithItsDiskLetsNoBoatRead`, off Linux | It always runs on Linux. Elsewhere only a new inode shows that a folder was put back, and one may be used again. So the skip stands for a real gap, on systems that the README calls untested |
| The page's test of conflicts that are not aboard, without Chromium | As for the page's other tests. `make test` installs it, and says so loudly if it can't |
| `TestAMarkedTest` in `internal/knownbug` | It skips on purpose, to show that a known bug's test which skips counts as failed |

## Fixes that no test had been seen to fail without
Each was taken out, by itself or with others in different code. Every new test here then failed, and passes with the fix.

| Taken out | Did a test fail? | Now |
|---|---|---|
| A long message, or an order, counts as the sequencer's life; its own don't | Yes: the scenario `slow-link`, for each of four ways to take it out | |
| Half the timeout for recipes | No | `TestRecipesThatDoNotComeLeaveHalfOfTheTimeout` |
| The time to dial, in asking whether a root is collected | It had none | `TestABoatOnALongLinkHasTimeToDialAStationThatHasCollectedARoot`. A round trip can't be made long on loopback, so the test supplies it |
| Copies are hurried when a station is passed over | It had none | `TestCopiesStopGivingWayOnceAStationIsPassedOver` |
| A full station forgets whom it has asked | No | `TestAStationThatCouldNotStoreARootAsksForAllRootsAgain` |

Some tests call only the function that a fix added. Eleven calls of such functions were taken out together, and **no test failed** in the root package, `attack`, `exchange`, `station` and below it, or the simulator.

| The call of | Now |
|---|---|
| `tellStalls`, for each flight | `TestAPlanThatWaitsForDataSaysThatItHasStalled` |
| `StorePlan` | `TestAPlanThatIsTooLongForAnOrderIsStored` |
| `replayInTime` | `TestTheReplayOfARepairHasOnlyWhatIsLeftOfItsTimeout` |
| `pieces`, in a walk | `TestAStationAnswersTheFirstPieceOfAListBeforeItTakesInTheRest` |
| `unlessFound` | `TestARepairPassGivesUpARebuildOfWhatIsNotLost`. No station comes back in it: its gap names nothing |
| `TrimIDs`, in the sequencer | `TestAnAnswerListsNoMoreIDsOfConflictsThanFit` |
| `TrimIDs`, in a job | `TestAJobListsNoMoreIDsOfConflictsThanFit` |
| `firstFrames` | `TestAVoteGoesWithoutTheFramesThatDoNotFit` |
| `firstRuns` | `TestAStationOffersOnlyTheFirstRunsOfALongHistory` |
| `tooLarge` | `TestAStationTellsItsSequencerOfAResultThatIsTooLarge` |
| `tooLargeDown` | `TestASequencerAnswersWithoutIDsThatAreTooLarge` |

`handOver`'s call of `beside` had none either, and has `TestACallMovesTheHeadAfterAPrefetchThatHeldThatUp`.

## Changes after 56b416f, by reading
| Test | As strict as before? |
|---|---|
| The known bugs of many members' requests, a pack from a larger disk, the end of a long list, an older build's rescue, a restored folder at sea, a filter at a collected root, a boat's first word of a tag, and a missed join, now ordinary tests | Yes. Each has its old steps and checks. The pack's disk can now cut a file short, as real ones can. The missed join has a minute, where its known bug waited less |
| `TestWithoutATimeoutASlowLinkDoesNotPassForNone` | **Milder, with a reason.** The station takes 4 s where it took 60, and the call is tried again. The old figure only made the failure certain, and is beyond the 15 s that any first answer has. Every try is still slower than the old limit, and it now demands success |
| The scenario `vain-epochs` | Stricter. One move after a long wait is no progress, and four in a row are |
| The known bugs of an import at sea that wrote nothing, and of an author in one case | Narrower. What they showed before is now checked by `TestASwapTellsOfAnImportThatWroteNothing` and `TestAWordThatDoesNotEndLikeAnEpithet…` |
| The known bugs of the end of a long list, an older build's rescue and a restored folder at sea, read a second time | Yes. The first now demands bad input where any error would do, and that a new list lets the user go on. The others have their old lines without the wrapper. The first and the last were run with their fixes taken out, and failed |
| The known bug of an import at sea that wrote nothing, which now swaps before that import | It shows the case of the proof, and expects the same failure. Its old order is the first check of `TestASwapTellsOfAnImportThatWroteNothing`, which demands bad input |
| The known bug of the root of a commit on a collected one | Narrower: it is read on another peer. Its old case is `TestThePeerThatCommitsOnACollectedRootCanReadTheResult`, which resolves the root as reads do, and checks the records too |
| The known bug of an author in one case, again | As strict. Its old check is word for word in `TestAWordThatDoesNotEndLikeAnEpithet…`, which fails without the list of endings |
| `shortDB` in `internal/api/part_test.go`, and `own/part.txtar` | As strict. The first gained a method, and the second is as it was |
| `holding` and `row` in `web/test/season.test.js` | Moved out of one test unchanged, so that two can use them |

## Tests of tokens, tags and the spare roster
Each of the first three was run with its fix taken out, and failed.

| Test | As strict as before? |
|---|---|
| `TestAStationThatMissedAJoinLetsThatMemberRead`, with a minute where the known bug had 4 s | Yes. The 4 s only bounded the wait for the failure, which comes after a minute too. The boat now also restarts. With real processes the read took 0.08 s |
| `TestABoatThatFirstHearsOfATagFromAHostileStationAsksTheWitnesses` | It has the old check, but gives the witnesses a minute, where a boat gives half a second. That hid [a bug](bugs/a-hostile-station-moves-a-shared-tag.md#a-boats-first-word-of-a-tag), which now has its own test |
| `TestJoinsThatRaceWithOneTokenDoNotSplitTheWitnesses`, and the helper `recordAlone` | Yes. The members that they plant now have credentials, as [stations demand](bugs/a-hostile-witness-uses-up-tokens.md). No check has changed |
| `TestAFounderThatIsRestoredBesideItsOldFolderDoesNotTakeItselfForAlone` | The known bug's check. Its helper now gives the copy the later store, as a real one has |
| `TestACopyOfALoneFounderIsNotDrawnIntoTheOriginalsFleet` | **Changed.** It demanded a `fresh` root of the copy, which was that known bug. It now demands exit 3, that the copy lists no other station, and as before that the spare is untouched. Without the spare, the copy must settle as before |

## The shore's changes, checked by another reader
| Test | As strict as before? |
|---|---|
| The excuse for rejected rows in `TestNoCommandMakesAValueVanish` | Stricter. It excused every rejected row, and now only those among them that the conflict had before and one side has left out |
| The scenario `vain-epochs` | Yes. It fails if a wait counts as work, and also if moves never count |
| `TestAFilterIsAnsweredAtACollectedRoot…` | Yes, unchanged. Its 2.2 s are two timers: 0.75 s before it doubts the root, and 1 s of listening for neighbours. They fall in different waits, each of which has over 1.5 s to spare |
| `TestAStationRetiresWhileRootsKeepComing` | **Changed, and checked by a third reader.** It demanded that `retire` end while new roots were on one other station, which is no longer safe enough. They are now on two of three others. It still fails if no root counts as late. It asks for less haste only where the code now asks for more safety, which has its own test |
| `TestAnothersMergeOfAForkCannotBeTagged` | **Changed, likewise.** As a known bug it demanded that such a tag stay readable. It now demands that none is made, and that a tag of the merger's next `sync` stays readable. Either way no tag is lost, and it fails without the refusal |

## The store's changed test, by a second reader
| Test | As strict as before? |
|---|---|
| `TestAFullDiskCollectsAPackFromALargerOne`, for its known bug | Stricter. It has the same sizes and steps, and asks for the exact room freed and every kept chunk, where any room did. Only its disk is new, and cuts files in its own way, so `TestAPackOnARealDiskIsCutAndProbed` now runs the real one's |
| The peers of `internal/atlas`'s tests | They now give the store their folder of notes, as a real peer does. No check changed |

## The changed tests of waits, with faults planted
| Test | As strict as before? |
|---|---|
| `TestManyMembersRequestsThatWaitDoNotFillAStationsMemory` | Yes. It has the known bug's flood and limit, and fails at 1,530 MiB without the bound. What is left has its own known bug |
| `TestWithoutATimeoutASlowLinkDoesNotPassForNone` | Yes, for the bug. With the probe ended at 2 s, none of its tries succeeded in 100 s. Nothing more needs a known bug: a station that takes 60 s is beyond every command's first 15, and a link that brings nothing for 2 s must count as none, or no boat at sea could answer at once |
| `TestAMomentOfLocalWorkDoesNotRenewATimeout` | It was a known bug, and has the same steps and limit. `TestProgressMakesTheTimeoutOfACommandWholeAgain` is unchanged |

`TestHandingOnManyRunsIsProgressButAskingAgainIsNot` is new. It fails if no batch counts, if every batch does, if a second check counts again, and if there is no second check.

## The later changes to tests of trust and of collected roots, by a second reader
| Test | As strict as before? |
|---|---|
| `TestACopyOfALoneFounderIsNotDrawnIntoTheOriginalsFleet` | Yes. It fails if the copy takes the spare's stations, and now also if it takes itself for alone. Its old check remains, for a copy without the spare |
| The helper `foundersFolders` | Yes. With equal times of birth the original would now pass for a copy and wait, which would hide a spare that is lost. The test of a restore beside the old folder fails without its fix |
| `TestJoinsThatRaceWithOneTokenDoNotSplitTheWitnesses`, and the helper `recordAlone` | Yes, by reading. Without credentials their members would not be noted at all |
| `TestAMomentOfLocalWorkDoesNotRenewATimeout` | Yes. It fails at 9 s without its fix |
| `TestThePeerThatCommitsOnACollectedRootCanReadTheResult`, for its known bug | Stricter, by reading. It compares all records, on a station and on a boat, before and after settling. A third peer's read stays a known bug |

## The changed test of collected roots, by a second reader
| Test | As strict as before? |
|---|---|
| `TestThePeerThatCommitsOnACollectedRootCanReadTheResult`, for `TestKnownBugTheRootOfACommitOnACollectedOneCannotBeRead` | Stricter. It asked for any record without an error, on a station. It now asks for the exact records, on a boat too, before and after they settle, and fails without `fromCommits`. It calls `ResolveToRead`, as every read does; `Resolve`, which it called before, still says that the root was collected |
| `TestKnownBugTheRootOfACommitOnACollectedOneCannotBeReadElsewhere` | Yes. It has those checks on a third peer, and expects the same error. The other half of the README's line, a root of over 250,000 edits, has no test |

## The names of 56b416f that are gone
All nine were known bugs, and start with `TestKnownBug`. The verdicts are above.

| Was | Is |
|---|---|
| `…ABoatThatFirstHearsOfATagFromAHostileStationBelievesIt` | `TestABoatThatFirstHearsOfATagFromAHostileStationAsksTheWitnesses` |
| `…AFilterFailsAtACollectedRootWhoseRecordsABoatKeeps` | `TestAFilterIsAnsweredAtACollectedRootWhoseRecordsABoatKeeps` |
| `…AFullDiskCannotCollectAPackFromALargerOne` | `TestAFullDiskCollectsAPackFromALargerOne` |
| `…ARestoredFolderAtSeaLeavesOutRowsThatAnotherWriterCorrected` | `TestARestoredFolderAtSeaImportsRowsThatAnotherWriterCorrected` |
| `…AStationThatMissedAJoinLetsThatMemberReadNothingByItself` | `TestAStationThatMissedAJoinLetsThatMemberRead` |
| `…AfterManyOtherUsersListsTheEndOfALongOneGuardsNothing` | `TestAfterManyOtherUsersListsTheEndOfALongOneIsStillGuarded` |
| `…AnOlderBuildsRescueOfOnesOwnImportMakesTheSameFileConflict` | `TestTheSameFileChangesNothingAfterAnOlderBuildsRescueOfOnesOwnImport` |
| `…ManyMembersRequestsThatWaitFillAStationsMemory` | `TestManyMembersRequestsThatWaitDoNotFillAStationsMemory` |
| `…WithoutATimeoutASlowLinkPassesForNone` | `TestWithoutATimeoutASlowLinkDoesNotPassForNone` |

## The list of members, by a second reader
`TestKnownBugAListOfMembersWaitsForTheOneStationThatWasAsked` became `TestAListOfMembersDoesNotWaitForTheOneStationThatWasAsked`, and **was looser**: its timeout had gone from 2 s to 20 s.
It now checks both, the short one in up to eight tries. With a fixed wait of 3 s planted before the second station is asked, the long one passed, and all eight tries failed.

## The notes of idle roots, by a second reader
`TestIdleRootsTakeNoneOfAStationsReserve` is as strict as before. It compares the same two fields, which have moved into `keptIdle.Idle`, and still demands `ErrDiskFull`.

## The READMEs of the simulator and the checker
Each change since d609c87 was held against the code, by a reader who wrote neither. No check, limit or seed has been taken out of either.

| File | Change | True, and as strict as before? |
|---|---|---|
| `test/sim/README.md` | The phase of flaws; calm that ends sooner; sums | Yes. It names the five flaws of `flaws.go`. Sums are excused only while a station loses rows, which no earlier phase has. It asks less than `flawOne`, which also makes calls at a station that loses rows or gets no orders |
| `tools/checker/README.md` | The drills, their timing, and one or two flipped bits | It weakens nothing, and names all 26 drills, with the right ones marked as needing root. But **it claimed too much twice**: `last-copy` pauses three stations and not each, and allows exit 3 in time meanwhile; and the syncs of `lost-for-good` have two timeouts. It now says so, and also that a hostile station has six turns and that a boat of protocol 1 must be refused |

## The searches of collected roots and the line in scripts, by a second reader
| Test | As strict as before? |
|---|---|
| `TestALargeCollectedRootIsNotTakenToHaveARecordThatCameLater`, `TestACarriedImportDoesNotRefillAnEmptiedRecordInALargeAtlas` and `TestInAScriptCommitsAndConflictsSayThatTheHeadIsOld`, for their known bugs | Yes. They have the same checks, and each fails with the limit, or the silence in scripts, put back |
| `TestAPatchOnALargeCollectedRootRevivesNothingInSilence` | Stricter. Its old checks remain, on the same records, and it fails with the limit put back |
| `part.txtar` | Yes, by reading. It wanted no word of a part on stderr, and now allows exactly the one line on the head's age, and still exit 0 |
| The stand-in `halfAnswers` | Yes, by reading. It has only got an empty status |
| `TestAnExportThatIsBeingStoppedBeginsNoOtherFile`, which is new | It fails if the tidying doesn't take the lock |

## The tests of rescues, ids and reverts
| Test | As strict as before? |
|---|---|
| `TestARescueTakesAPatchThatARepairHasSetAside`, for `TestKnownBugARescueIsRefusedForAPatchThatARepairHasSetAside` | Yes, by a second reader. It makes the same call of the same helper, and one more |
| `TestRowsThatTheOldestBuildsImportedUnderAWrongDateAreNotDoubled`, for `TestKnownBugAnIDThatTheOldestBuildsMadeOfAWrongDateChanges` | Not by itself, says a second reader. It rightly asks for no doubling in place of the old id, but only of unchanged rows in port, while the known issue was taken out whole. Changed rows have a fix and a test now, and a boat at sea is a known issue again |
| `TestARowCountsAgainIfItsFirstImportIsUndoneAfterASecond` | Yes, by a second reader: the old test was wrong, as it had a second revert of one import delete the records of the next, against promise 59, and the new one was as strict. But its last part reached that deletion by a bug, and never checked that it had. It now reverts the second import first, which has one more row for that, and checks the deletion. It fails if both branches of `noteUndone` that release the row are off, and in its last part if only `takesAlong` and the second are. Another reader found that as strict, with five mutations of `noteUndone` |
| `TestARestoredBoatThatRevertsASwappedImportTakesItsRowsAgain`, for `TestKnownBugARestoredBoatThatRevertsASwappedImportLeavesItsRowsOut` | Yes, line for line. It fails without its fix |

One test of a restored folder in `reimport_test.go` reverts with the message "a slip". Its lines are unchanged, but that revert now says that it is one, so it no longer stands for an older build's.

## The tests of searches, checks ashore and claims, by a second reader
Each is held against fd2c534.

| Test | As strict as before? |
|---|---|
| `TestSearchesThatWaitForASilentPeerAreTakenOffTheTimeout`, for its known bug | Yes, line for line. But only one of its two stations has collected the root. The other cases are a known issue again, with a test |
| `TestACommitsCollectedBaseIsSoughtWithWhatIsLeftOfTheTimeout`, for `TestKnownBugACommitsCollectedBaseIsSoughtForASecondTimeout` | Not by itself. It has the same checks, but passes because its made-up network now charges its waits. `TestThatACommitsBaseIsCollectedIsNewsOnlyOnce` and `TestHalfOfTheStationsLeaveTimeToSeekACommitsCollectedBase` demand that of the real one |
| `TestACheckThatStartsAgainDoesNotCountTheSameWorkAsProgress`, for its known bug | No. That allowed a repeated segment no renewal, and this only no whole one. The rest is [a known issue](bugs/a-check-ashore-ends-late.md#still-open) again, with a test. It does also check each try's timeout |
| `TestACheckOnABadLinkEndsByItsTimeout`, for `TestKnownBugACheckOnABadLinkCanOverrunItsTimeout` | Yes. It has the same gaps and limit |
| `TestASilenceIsJudgedByTheGapsBeforeIt` | Yes for a station's own check, with the same numbers. For another's, the rule has changed on purpose, and the test above holds it |
| `TestVerifyAshoreNamesTheWrongSegment` | Yes. It demands the same count of the last notice that counts segments |
| `TestKnownBugATagGetsASecondTimeoutToBeClaimed` | Yes in port, where its boat now is for sure. A boat with no link was left without a test of that limit, so `TestATagAtSeaGetsNoSecondTimeoutToBeClaimed` was added |
| `TestARetainerThatMissedOneSearchIsFoundByTheNext`, for `TestACommandRemembersWhoRetainsACollectedRoot`; `TestATagGetsNoSecondTimeoutToBeClaimed`, which is gone; `TestATagDoesNotWaitOutAClaimThatUpkeepIsMaking`, now at sea | All three are newer than fd2c534, and rightly follow what 5a5b992 took back. That commit's five new tests fail with it undone, and its two known bugs' tests then pass |

## The tests of the last known issues
A second reader has checked the first two rows: e678625's test is stricter, and ee5ce7b's two and 1fed927's are as strict. The others have had none yet.

| Test | As strict as before? |
|---|---|
| `TestAFullStationThatIsRestartedDeniesNoIdleRootThatItHadNoRoomFor`, `TestStationsAgreeOnIdleRootsThatAHostileOneHasPiledUp` and `TestARevertOfAnotherEditDoesNotHideThatAValueWasWrittenAgain`, for their known bugs' tests | Yes, line for line. The last two have one more check |
| `TestABoatAtSeaDoesNotDoubleRowsThatTheOldestBuildsImportedUnderAWrongDate`, for its known bug's test | It asks for exit 3 in place of exit 2, which is said only when known, and also that no commit was made. Its boat has no cache |
| `stationsOf`, in the directory's tests | Yes, also by a second reader. Its stations now answer for the roster too, as real ones do. No check changed |
| `TestAFolderThatWasNeverRestoredAgreesWithItsImportLog` | Yes, also by a second reader: same seeds, commands and checks. It took the last row imported for the one that the log holds. After an import that was undone, one that wrote nothing, and the undoing of that revert, the log and the record rightly have the undone import's row again. Seeds 242, 304, 382 and 428 of 600 failed for that. It now asks for that row there |
| `TestACallMovesTheHeadAfterAPrefetchThatHeldThatUp` | Yes, also by a second reader. Its setup became `newShore`. No check changed |
| `agreed.txtar` | It is again as it was before c6f76a7, which was [taken back](bugs/revert-undoes-a-later-write.md#an-import-that-agreed-with-anothers-edit). That commit's four tests went with it, and `TestKnownBugAnImportThatAgreedWithAnEditStaysInThatField` replaces its known bug's, without the later patch |
| `TestKnownBugANoBreakSpaceOfWindows1252IsKept`, for `TestTheNoBreakSpaceOfWindows1252IsDroppedButFromIDs` | No: [that fix is undone](bugs/a-no-break-space-is-kept.md#still-open) |
| `TestARescueKeepsASetAsidePatchBeforeItsDelete` and `TestUndoingACreationLeavesARecordThatALaterCommitLeftAsItWas`, for their known bugs | Yes, by a second reader: the same steps and checks, and one more each |
| `newShore`, in the boat's tests | It now calls `newShoreOn`, which can give the boats another disk. No check changed |
| The Makefile's run of the large tests | They now run four at a time, as all at once came near the limit of open files. The raced ones run 18 at a time in place of 32. No test has changed, but each meets less load from the others. This has had no second reader |

## The fault tests of six witnesses, losses and the new edits, by a second reader
Each is held against c9c2a4b.

| Test | As strict as before? |
|---|---|
| The checker's `amnesia` | Yes. Half of the witnesses, rounded down, and the keeper are a bare majority of five and of six, and the count is unchanged for five or fewer. Three of six could have made no fresh root. Seeds 1 to 3 played both sizes |
| `…ALossCostsMoreThanItsTargets/a_lost_builder` | No. Its seeds were moved by one, to where the bug still showed, so the next change to the machines could have made it seem fixed. It now tries the old seed and the seven after it, for each moment and victim: 3,456 losses, of which about 20 show it. It ends at the first, in 3 s |
| The simulator's operator, who waits until the witness has caught up | Yes, and it hides nothing. Seed 87 was played again at 3c57435 without the wait. Three witnesses were gone, so each hearing took 4 s. The loss was accepted 10 s after the retirement, at a witness that was in its second hearing and knew of no loss yet. `Station.AcceptLoss` waits in the same place, and a witness that takes over a minute is a violation |
| `acceptFearedLoss`, before a seed's last calls | Yes. It accepts only a loss that has a cause, any other is a violation, and the roots that were fresh are still demanded |
| `lastCaught`, in the simulator's mutants | Yes. It only says where a search of the same 300 seeds begins |
| The simulator's sixth seat, snapshots and last phase | Stricter. Five witnesses are still played, by a fault and in fleets of five |
| The checker's `upgrade` | It follows the contract, by which protocols before 7 are refused, and demands that refusal. But it takes the oldest protocol from the build that it tests, so it would not notice a build that refuses too many. The golden listings hold that number |
| The drills `imports`, `reverts` and `rescue`; the judge's comparison of roots | Stricter. The revert of an import that wrote nothing must succeed, where exit 2 passed, and the roots of imports are compared too |
| `TestABoatIsToldHowToSaveItsEditsOnceItsBaseIsLostAshore`, `TestCommitsThatHadSettledOnALostOneAreSavedWithThePendingOnes` | Yes. They accept the loss and read `pending --edits`, as the contract has it. The second also demands a conflict |
| `TestNoReaderBelievesTheTreeOfACommitsParent` | Yes. Its forged commit has no header, so the revert needs `Anyway`. The check is the same |
| The forged rows, votes and parcels of `test/attack` and `tools/checker/hostile` | Yes. They follow the new encodings and names, without which they would be refused for the wrong reason |
| `checker mutants` | No: the edit of `drop-concurrent-value` no longer applied to the new merge rule. It does again. All eleven are caught, `early-hand-over` by its second seed and the rest by their first |

That reader then changed these, for [two reversed choices](limits-of-freshness.md#two-choices-that-were-reversed). A third reader, who wrote none of it, went through the diffs of `amnesia` and the simulator.
What they demand of fresh roots is as strict or stricter. What they demand of progress is weaker in one way, which is the product's decision: once most witnesses have lost their disks, a person
must accept the loss before a root is fresh again. The simulator guards the other side of that, as a loss that is feared without cause is a violation.

| Test | Change |
|---|---|
| The checker's `amnesia`, again | Seed 2 failed, as four of six forget and no sync was fresh afterwards. The stations can't tell that from the loss of a root that only those four had. So when most have forgotten, the trial runs `repair --accept-loss` after the heal. Syncs must then be fresh, and still hold the keeper's root |
| `TestAfterAPowerCutALostWitnessIsWaitedForUntilItIsRetired`, and the scenario `reboot` | They demand that nothing is fresh after the retirement until the loss is accepted, and the same as before once it is |
| `TestRetiringTheLastWitnessThatHasARootBesideADiskRolledBack`, for its known bug | The same steps. It demands what the other losses' tests do |
| The simulator | It has two more losses and two more mutants. Its operator accepts until most witnesses are rid of the loss, as the command does. A feared loss is false unless most witnesses had old disks, where it was all. The mutant of a revoked witness takes out its whole condition. A mutant whose place another has changed is an error, where it was left out in silence |
| `acceptFearedLoss`, again | Seed 1536 failed, the only one of 1000 to 2999. Two of three witnesses had old disks at once, and all three were later replaced, while the check looked only at the last witnesses. It looks at those of every roster, and counts only old disks that were noticed, where it counted all |
| `TestFixedSeeds` | It plays seeds 1 to 100, as with seven losses the first 60 didn't come to one of them |

## The reproductions, after folder 6
All of them pass but one.

| Reproduction | Why it is out of date | As strict |
|---|---|---|
| `rescue-after-swap-drops-an-edit` | Its set-up reads the first line of `pending --edits` as an edit, to choose which boat to revoke. That file starts with a header, [on purpose](replay.md) | `TestARescueAfterASwapKeepsBothBoatsEdits` takes the same steps, revokes each boat in turn, and wants both values, where that wanted one |

A second reader found that replacement stricter than the reproduction.

That reader also read two later changes. `acceptFearedLoss` now looks at every roster's witnesses, which is looser, but right, as successors inherit a loss.
`TestARescuedImportThatWasUndoneCountsAgain` expects a listed `_deleted` conflict where the known bug's history, at a step that it never reached, expected none. The row is written, which is what that bug lacked.

## The oracle took the past of a carried commit for cargo
Seed 1002 of `TestRandomHistories` said that a repair had lost two commits that built on nothing damaged. The boat's holdings, printed before and after, show that it never had them.
They were settled, and lay in the base of a commit that it only carried. The check leaves out such commits (`onlyNamed`), and the history is among the fixed sequences.

## The store, copies and placement of folder 7
A second reader, who wrote none of the changes, compared each test with that of `d119d5db`.

| Test | Verdict |
|---|---|
| `TestSampleFrames`, for the test that deltas are sampled until a frame is wrong | **Weaker.** It didn't demand that one wrong whole frame amid a large copy, or its last delta, be found unread. `TestIdleCheck_Frames` has the old four cases and limits again. Its earlier wrong delta is a quarter of the way in, as the first is read at once |
| `TestABundleGivesBackItsFrames`, `TestNoFlippedBitInABundleChangesADelta` | As strict. They compare the 16 bytes of a base's hash that are sent, which are all that the index goes by |
| `FuzzUnbundle` | As strict, and it reaches the new columns past their checksum |
| `TestRewriter/every_size_and_chain`, for the test that lent chunks make the same hashes | As strict, with a chunk of one byte put back. The hashes of prefixes tested saved hash states, which are gone |
| `TestPackChoosesTheCodec` | Stricter: both codecs of rows have a case |
| `TestATenthOfThirtyStationsLeavesACopy` | As strict as the known bug that it closes: the same seed, three custodians down, the same call and limit. The bug remains from 40 stations on, and in an upgraded atlas that keeps three copies |
| `TestSegmentsThatWereNotCopiedBeforeARestartAreFoundWithoutASearch` | As strict. The pins bring about the old situation, which the test still checks for. Its demands are unchanged |
| `blockOf` and `rowsRequest` in `test/attack` | As strict: both get past the checksums, with the same mangled rows and spans. `From` is never set, and a block's summary is never forged |

## After the stations began to filter and count
A second reader, who wrote none of that, compared each with its earlier form.

| Test | Verdict |
|---|---|
| `TestASearchWithNoIndexSaysSoAtATerminal`, deleted | Right to go, as its warning about the whole atlas is untrue. `TestALargeSearchAsksFirstAtATerminal` demands no question before such a search, and `TestQuestionsFetchLittle` bounds its bytes, which is stricter |
| `TestDensityStaysSmallAndCountsEveryRecord` | As strict: the same records and four checks, through a real boat. It lost a line in two writes, but the map parses no lines |
| `TestTheSchemaHasFieldsThatComeLate` | Was weaker. Only 18,001 of its records were in the layer, where 100,000 had come before the late field. It has 100,000 more with a position. Its other two checks are new |
| `part.txtar` | As strict. Only the set-up changed, as a count brings no records aboard |
| `season.test.js` | As strict. The same question and size are demanded before a download, and the search must show the right count |
| `TestABoatCannotActAsAStation` | As strict. The two methods that it opens only read what a reader may fetch anyway, and their signatures have a prefix of their own |

## A second reading of the tests of undo, old imports and the clock
The reader wrote none of these changes.

| Test | As strict as before? |
|---|---|
| `TestRevertAtSea/twice` | As exact, but it pinned a wrong answer: a list that is empty though the record is out of reach, which seed 68 showed. See below |
| The oracle's `onlyNamed` | Yes, for all that a folder holds. `Carried` has the tip of every writer that is carried, so only commits that were never aboard are left out, and it is read before the repair |
| The oracle's `noteContest` | No. Any commit that no command returned had been a failure. It accepted a contest of any field that some put had left out, even with no import and no old commit. See below |
| `TestOldCorrectionConflictsWithARemoval` | Stricter. It has both histories of the known bug, with one more field, and demands the same conflict and no other. The test of the warning went with the warning |
| The tick in its voyages, and in `TestOldCorrectionIsCheckedAfterAFault` | Yes. Without it five cases fail, only by the order of the three values of a `_deleted` conflict, as two commits have the same time. No value or conflict differs |
| `TestACheckThatStartsAgainGoesOnWhileItMoves` | Yes. One exact value became a range, but that value was the known bug. `TestWorkThatACheckRepeatsRenewsNoTimeout` forbids it, and the range is only as wide as the time that has passed |
| `TestProgressMakesTheTimeoutOfACommandWholeAgain` | Yes, with the same limits. The contract takes the same count again for no progress, and `TestLocalWorkThatIsRepeatedDoesNotRenewATimeout` demands that |

That reader changed two, which another has yet to read.
- `noteContest` wants an import that has the field, and that it or the put is old. It still doesn't say when a contest is due, or that it settles. The importer's tests do.
- `TestRevertAtSea/twice`, `/import_twice` and the sequence `the_same_revert_at_sea_finds_nothing_left_of_what_it_withdrew` want the row
  [listed](bugs/corrections-and-files-tried-afresh.md), and still no edit and no count of records that wait for port.

## A second reading of the last changes
The reader wrote none of them.

| Test | As strict as before? |
|---|---|
| `TestABoatCannotActAsAStation`, with `conflicts` open | Yes. The method is new, and only reads what a boat may fetch. But nothing tested that only a station may name a segment to it. `TestACountOfConflictsIsWholeOrFails` does |
| `FuzzDelta` | **No.** The search had its budget before, so a fuzzer's input may rightly use it up. But the four seeds were excused too, and one of them gives up if the budget is 0. They must give a delta again, and the test fails with that budget |
| The oracle's `noteContest` | Stricter than its first form, by two conditions. It still accepts any unreturned commit that only unsets such fields, as the model doesn't say when a contest is due |
| `TestRevertAtSea/twice`, `/import_twice`, and their sequence | Yes. Lists and edits are compared exactly, and the count of records that wait for port must still be 0. [The API](../docs/http.md) says so |
| `TestTheModelIsNearWhatRealStationsDid` | **No.** Its times are held to a build of the modelled design, which is better. But it dropped the median small call and a station's CPU. The first holds, and is back. The second fails, with 18.5 s for 13, and is `TestKnownBugTheModelOverstatesAStationsCPU`. The model was not fitted again |
| The tests of covers and grids | Yes. Each malformed cover has its like in the new coding, and the bit masks name the same cells. Joined spans are merged before they are compared, as they come cell by cell. Each cover's cells are checked, where only their union was |
| `TestALongPlanIsStoredInPiecesAndReadBack` | Stricter: the short plan is read back too, and its bytes are bounded |
| The mutants `replay-nothing`, `early-hand-over` and "a replay doesn't trouble with one segment" | Yes. Each makes the same mistake in the line that replaced its own. So do `cut-answer-short` and `skip-copies`. They were read, and not run |
| `bench portcall --fault`, for `--kill` | Yes. `kill`, `vanish` and `:sequencer` give the four old cases. A fault that comes after the calls is still an error, and so is a station that ends by itself. It strikes when half of the uploads have ended, and not at a computed time, so its figures don't compare with those of `--kill` |

## For a cheaper `make test`
These await a second reader. [The reasons](make-test.md#fifteen-minutes-is-out-of-reach).

| Test | Change |
|---|---|
| `TestTopNodes` | Its code is the same. It is raced with the large tests, two at a time, and also runs without the detector |
| The other raced tests of `test/e2e` | They run with `GOGC=400` |
| Every package | It counts as hung after an hour, and not 30 minutes |
| `TestAStationsRepairOfWhatIsLostForGoodEndsInTime` | It has a second case, with a timeout of 3 s. **It runs before the other tests of its process, and not beside them.** Its limit is the same |
| Users of `clone` in `test/attack` and of `mergedFork`; `TestAStationWhoseWriterHasForkedCanSyncAfterCatchingUp` | They name the note that they had searched for, and it must still exist |
| `TestSlowStation_costs`, and the other user of `checkCost` | Cases share the run without a fault |
| `TestSeededBugsAreCaught` | It searches the same 300 seeds, from other starts |
| The simulator | Another heap, and cached shares. The traces of 20 seeds are the same |
| The tests of `internal/base/version` | They share one binary |
| `TestLearnTakesAllOfFewWritersAndOfManyTheWanted` | It replaces a test of learning the newest 64 writers, which `62b5385d` had ended. Its counts are exact too |

## The tests of benching, by a second reader
The first three had been loosened after they failed, or without need.

| Test | Verdict |
|---|---|
| `TestCheckpoint_outlastsAChangeOfRoster` | **Was weaker:** it let any violation pass but an early checkpoint, as [seed 225](bugs/a-retirement-that-nobody-heard-of.md) had one. Every violation fails it again |
| `TestLostBuilder_failsNoEpoch` | **Was weaker:** it played 432 of the known bug's 3,456 losses, which would miss a bug of one in 170 about one time in twelve. It plays all again, and passes. That takes about 400 s of processor time on a busy machine |
| `TestSlowStation_falseSuspicionsDoNotSpread` | **Was weaker:** its limit of a quarter more replays than without benching was dropped, when 250 stations had 4 against 3. The limit is back, beside the checks that had replaced it. See below |
| `TestSlowStation_costs`, for the sequencer's site among 250 | It became a known bug's test, and an ordinary one again with the fix, always with the same limits |
| The check for an early checkpoint | Stricter. It goes by the sequencer's roster, where it had passed over all roots from before a change |
| The simulator's copier finds a silent station that is back | Right: `Custodian.Locate` leaves out only those on thin links |

**The replays.** Twelve seeds of 250 stations had 48 with benching and 40 without, and single ones from 1 against 3 to 8 against 4. They came from the simulator's survey, which waited 4 s and then took
whoever was paused at that instant for lost. The real one gives each station 5 s to answer, or 20 s in a large fleet. The simulator's does so too, and the test has no replay at all, with or without benching. So its limit is 0.
A first try left one replay, as it waited only for stations that had attached, and the term had just begun. The real survey asks all that haven't failed a request. The simulator takes only a missed ping for such a failure.

That short wait had hidden a real cost: a replay waited 20 s for a silent sequencer that had been deserted, and `TestSlowStation_costs` failed with 20.7 s more among 250 stations.
`benchAbsent` ends that wait. A survey still waits as long for any other silent station. And no segment of a benched station is surveyed in the test of false suspicions: with all benched ones hidden, it passes too.

## The scale scenario's judge, by that reader
| Change | Verdict |
|---|---|
| The lie "or its log lacks" renames all of a boat's commits | The old lie was wrong for boats that return: the log names only a writer's last commit. But one is enough, so it renames only the last. A lost marker is a lie of its own |
| The lie "promise 2" | As strict. The probes' last root is not the run's last any more, so it takes theirs, and tells the same lie |
| Voyages that correct their own records again | The model is right if a root holds a boat's voyages in order, which is checked. But it took from the roots alone which voyages were made, so one that all roots lacked was missed until the end phase. Acknowledged commits count too |
| Probes in two phases | **Was weaker.** Only the last phase's final reads were judged, so none after the power cut. Each phase's are |
| Phases that write after the probes | **Was weaker.** Nothing looked for the probes' commits in the last root. Its log must have them |
| No query has the hot position, or a period with new records | The latter was so before. Only `verify` looks at those entries of the indexes |

Each of the three new checks has a lie in `TestTheScenarioPassesAndItsJudgeCatchesLies`.

## What that reader changed in the simulator
[Another has read these.](#the-last-second-reading)

| Change | Why |
|---|---|
| `repeatRosterChange` and `survey` | See above |
| After sums that disagreed, any one sequencer will do | A suspect isn't given the lead back for half an hour. Such a run still fails, for its sums |
| An epoch that made a segment again wrongly is a `wrong replay` | It could be called an early checkpoint first. That check, and that of the sums, also follow a seed's last phase |
| The snapshot from before a sixth witness is played in any fleet of six or more | With other dice, none of 300 seeds caught its mutant |
| Announced uploads, with one that never ends, and late top nodes | Five new mutants are caught. 3,000 new seeds, with 22,053 uploads and 265 replays of top nodes, had no violation |

## A second reading of the aged boat's tests
The reader wrote none of them.

| Test | As strict as before? |
|---|---|
| `TestAHistoryThatEndsAtCollectedRootsIsAPart` | Yes. The same data must give the same truncated part, from the station and also from a boat, and a whole answer under the larger limit. The limit is set by the test, so nothing pins its default of 5 million edits |
| `TestABoatCannotActAsAStation`, with `commits`, `news` and `link.attend.silently` open | Yes. The first two only read what a reader may fetch, two at a time, and take only roots that the station knows. `news` retains an old root only for its first look. The third has the handler and limits of `link.attend`. `commits.check`, which signs, must still be denied. But a member can keep a station's one search of old commits busy |
| `TestLearnTakesAllOfFewWritersAndOfManyTheWanted`, for `TestLearnTakesNewestAndWanted` | As exact, with the boundary added. But its rule lost something that neither test looked at: a boat that kept an area after its last sync [showed no authors at sea](bugs/breaking-the-aged-boat.md). `TestManyNames` demands them |

## Two tests that failed when nothing was wrong
[Another has read these.](#the-last-second-reading)

| Test | What was wrong with it | What it demands |
|---|---|---|
| `TestGroupDown_largeCallsAreHeldTogether` | Every call had to be told what it waits for. With other dice, one that needs nothing of the group was settled at once | The same, of every call but one that is answered and, by the model, needs none of the group's segments |
| `TestSampleFrames/faulty_source` | A random sample had to find a wrong frame, which it fails to 1.8% of the time | The same, with the first dice that were tried. `TestSampleFrames_seldomMissAFaultySource` holds the product's own dice to 3.5% of 2,000 copies |

## The last second reading
It covers each change since 4f3d9550 to an existing test in `test`, `tools/checker`, `tools/bench/scale`, `internal/station`, `internal/net` and `internal/store`, and to the Makefile. The reader wrote none of them.

| Change | As strict as before? |
|---|---|
| `TestOnlyAWalkOfUpkeepGivesWayAndAtBothEnds` | **No: it was gone.** A new test had been written over its file. It is back, unchanged, and passes |
| `TestGroupDown_largeCallsAreHeldTogether` | **Not quite.** It would have passed if no call needed the group. At most a quarter may get through, and 4 of 40 do |
| Three tests run alone: `TestAStationsRepairOfWhatIsLostForGoodEndsInTime`, `TestANewSequencerFinishesALargeEpoch…` and `TestAProposalOutlivesAWitnessThatIsWipedDuringTheVote` | Their data, faults and limits are the same, but **they were given a quieter process after they had failed.** That was left: the load was other tests', under one lock of the race detector. The second failure showed a real cost, so a starved standby is listed as an exception to promise 55 |
| `TestTopNodes`, `TestRepairPass` and `TestCollectedRoots` are raced afterwards, and raced tests have `GOGC=400` | Yes. All still run, with the detector and with the same limits |
| `TestSampleFrames/faulty_source` has fixed dice | Yes, with the new test. The old one was wrong, as it demanded a certainty of a sample. A sample half as dense would have failed it one time in seven, and fails the new one nearly always |
| `placeBuilder` strikes the station that has built most, and not the first that has built anything | Stricter: more is lost. It still fails if nothing is held alone |
| `TestAHistoryThatEndsAtCollectedRootsIsAPart` fills the disk | Yes. The index of ids would otherwise make the answer whole. The same part is demanded without it, and the whole with it |
| The simulator's `repeatRosterChange` | Yes. It acts only if no station has the change, and the real command then fails |
| Its `survey` waits 5 s, or 20 s, where it waited 4 | Yes: those are the product's times. It knows more than the product of who is paused |
| Any one sequencer will do after sums disagreed; `wrong replay` | Yes. `checkResults` still fails such a run, and also after the last phase |
| The snapshot from before a sixth witness; uploads; late top nodes; `lastCaught` | Stricter, or the same. New dice change what each seed plays, but the same 300 are searched |
| The scale judge: voyages, each phase's probes, the probes in the last log | Stricter, each with a lie. A probe's commit that failed counts as perhaps logged, which excuses that boat's earlier ones in that check |
| `endOfUpload` leaves out steps of up to 256 bytes | It judges nothing. But times of uploads before and after it can't be compared |
| The mutant `skip-copies` | The same bug, in the file to which its line has moved |
| `TestFleet` of `tools/bench/aged` counts 18 requests, and not 17 | Yes. One more is measured, and the count is still exact |
| The rest | They add cases or checks, or follow a new signature |

## A revived epoch that ends late
`TestANewSequencerFinishesALargeEpoch…` failed in 2 of 43 runs, with epochs of 1, 20,000, 3 and 2 edits. It demanded that only the rebase, of 3 edits, follow the large epoch.
The epoch of 2 edits was no second rebase. It had the root that the first small call had been given, so it was that call's epoch, revived to make its lost segments again.
A revival is in no lane, and came after the large epoch in 3 of 60 runs. The test was older than the reviving of small epochs.

The test passes over one epoch with that root and those edits, and also demands that the large call gets the rebase's root. Its data, fault and timing are the same. It passed those 60 runs.
It still fails, in two runs of two, if the rebase is not told of the tip, and if the backup is ignored.
A second reader found it as strict: a second rebase would have another root, and so can't be the epoch that is passed over.

## Three files of the simulator, held against 5e6d719c
The reader wrote none of the changes.

| File | As strict as before? |
|---|---|
| `custody.go` | **Not quite.** A replay whose top nodes were lost had to make only those again, and not its lost segments. It must make both |
| `world.go` | Yes, or stricter |
| `capacity/flights.go` | Yes. But the model is optimistic in two ways: it passes top nodes on before they have all arrived, and charges no CPU for a query's path |

## The fixes since d98252e2
The reader wrote none of the changes. No limit of time was eased, and no seed or count of seeds changed. Generators that draw more make each seed play another history.
A fault was planted only where a row says so; the other verdicts rest on reading.

### Looser than need be, and now strict
| Change | What it let through | Now |
|---|---|---|
| `test/editcheck` excused a delete at sea that left the record under its row | Any such delete that vanished, if none of its row's values stayed. Later fixes had made the excuse needless | It is gone. Of about 1,740 seeds from 10000 to 11999, only 11831 failed without it, for the bug of two like reverts. The rest were cut off |
| The checker's judge no longer sees if the shown position survives a patch of one coordinate | Its reason is sound, but the test that was said to see it has one latitude on both sides. **Planted:** the patch spares every position. That test passed | `TestPatchOfOneCoordinateReplacesTheShownPosition` fails for it |
| `TestIdleCheck_Frames` allows a read of each frame, and not of a third | The old bound pinned the sampling, which was the bug. But nothing demanded every read. **Planted:** half of each batch is skipped. The second half was caught, and the first passed five runs of five | With no wrong frame, the count is exact. That catches it |
| The oracle allows two more refusals of an import | "Has been edited since" for any record that was edited ashore, and "would replace" for rows that write nothing | The first must name an agreeing row of the file, and the second counts only rows that are written. **Planted:** the first is given for every row. 12 of 20 seeds fail, where 8 did. Without it, 100 pass |
| The oracle's rescue passes over empty commits | Any number of them | At most two |
| `TestRescue_Twice` | A repeated rescue had to have a new root and no edit, but its commits were not counted | Exactly one |
| `TestRandomEdits` lets a resolve wake idle values | It also let it end any other conflict of such a record | Resolving a field may do so only beside a copy, or a value that is behind another. Seeds 475, 522 and 639 need that; see below |
| `TestARevertLeavesAFieldThatAPutRemovedBesideOtherEdits` compares what is shown, and no longer counts edits | The removed value could come back in a conflict | It compares those values too |
| `TestRevertUndoesNoMoreThanWasNamed` expects an edit | Any edit | The records must be as before the slip |
| The two tests of an import on a collected root expect a second record in conflict | That record had been their control | Its `y` must still have no conflict |
| `TestAdd/after_a_settled_delete` was given one more call | Another history than before | The old one is back, and passes |

### As strict as before
| Change | Why |
|---|---|
| `TestVoucher`, `TestVoucherReadsWhatVersionsShareOnce` | The old one pinned that a read counts for a later request. **Planted,** and all caught: reads are remembered between requests, an incomplete segment passes, and shared nodes are read again |
| `hopeless_test.go` excuses the copier for an hour | Or the new rule for a stalled copier would pass it for the wrong reason. **Planted,** and caught: the pass never gives up waiting |
| `TestSurvey_withASilentStation` has a custodian for each case | One case saw what the other had learned. The waits are the same |
| `TestBookIsDurableAndTellsOfChanges` | The same damage must be mended from the copy, and reported if both have it |
| `Image` puts back the very stamp file | Harder: the station is left one sign fewer that its disk has gone back |
| Eight calls of `goBack` give up the station's own commits | They pinned that this needs no consent. With the old argument the call is refused for that cause. Their assertions are the same, and `owncommits_test.go` has the refusal |
| The other four tests of rescues, and `TestSpares_AreMendedAndDropped` | They pinned the old rule, and have exact counts for the new |
| `TestAuthorshipIsLeftOutInAnyCase` | `Solea Quensel 1806` has moved to the test in which records decide, and must find the genus in all three cases |
| The four other outcomes that `test/editcheck` allows | Each needs its cause in the history. The widest lets a revert's delete be listed beside any concurrent write, which hides nothing |
| The judge's nulls of a put, and the hostile commits' header | A new rule, which it demands both ways |
| `TestLinesThatAreNoData`, `TestLaterSheetsWithoutHeadings` | Three inputs were replaced, as they are now in doubt. The first two are refused by name, and not dropped; `statistic_test.go` has that. The third has moved to the other list |
| Known bugs' tests that are gone | Four are plain tests, with the same check or more. The one of a disk in memory stood for macOS, which now runs the code of Linux; Windows has no test. **The one of tables that differ in one aspect still fails as it did,** and `TestKnownBugALikeTableIsTakenForACorrection` stands for it |
| `TestABoatCannotActAsAStation`, `TestStationsAnswerFromNoFalseAliasAndKeepOnlySoMany` | One opens only a new method. The other removes only the honest boat's own alias, and still wants none left |
| `sequences.txt`, and the other expected values | Exact values of the new rules, or new signatures |

### Looser, and left so
- `test/editmodel` and `internal/model/record/model` restate the new rules, so a fault of a rule is in both. The oracle also takes each scope from the real commit, and then judges it.
  **Planted:** a correction spares nothing. The oracle's random histories and `test/editcheck` caught that.
- `CheckRevert` passes a revert that takes only its target's values and lists the record. The model's exact comparison still holds it.
- In seeds 522 and 639 of `TestRandomEdits`, resolving one field ends another's conflict. In 639 a patch replaces a rival's last undone value, so a value behind that rival goes idle again.
  Those states are drawn at random. I don't know whether commands can make one.
- `undo.test.js` expects a conflict of `r1556`, and doesn't say of which field.

### `sync --no-wait` with a deferred commit
[The outcome](bugs/no-wait-says-deferred-commits-are-handed-over.md) is right: the report lists a count without that commit, and its script doesn't read the count. In four runs of five the sync exited 3,
as custodians were down. In the fifth it gave `commits: 1`, `edits: 1` and `carried: 1`, and the script exited 1. That answer still has `handed_over: true`, so a script must read `carried`.
The report's courier with no commit of its own had no test, and has `TestSync_CountsNothingIfAllIsDeferred`. Both tests fail without the fix.

### Not done
The two models' rules for idle values and undoing were skimmed, and not held against the format line by line. The checker, its mutants, the page's tests and the race detector were not run.
`TestIsResaved`'s cases were not matched one by one with `TestCompare`'s.
One plant beside these changes went unseen by the tests of old imports: the check of an old correction fails if its earlier root is collected.

## A hoarder that no longer hoarded
`TestACollectionSparesTheCheckpoint` failed once, in a run that took 183 s at a load of over 200. Its fault, `hoard`, keeps segments on one station by leaving requests for copies unanswered.
Since [the fix of K72](bugs/copies-that-stood-still.md#the-fix), a repair pass stops waiting for such a copier after 15 s, and fetches the segments itself. The checkpoint then moves, as it should, and the test took that for a collected checkpoint.

With a pause of 50 s put into the test, one of three runs failed so, just after all 280 hoarded segments had got a second copy. None of three did at `d98252e2`.
`hoard` now has passes wait, as they did there, so the fault lasts as long as its tests assume. No assertion, limit or workload has changed. The tests of package `custody` cover the giving up.
A second reader found it as strict as at `d98252e2`. Passes stay patient after the hoarder is dropped, so three tests would miss a needless replay that the giving up causes.

## A retry in the oracle that was taken out again
The oracle's seed 202 resolves one field twice without listing it again, which is now refused. The oracle was made to list and retry after that refusal.
A second reader saw that this would also excuse a wrong refusal of a first `resolve`, so it is undone, and seed 202 fails. The oracle must first remember which fields a folder has resolved.

## A second reading of the tests that changed after `8c1e1ecc`
The reader had written none of these changes. Most unmark a known bug, or assert the outcome that its fix gives, and are as strict as before.

| Test | Verdict |
|---|---|
| `test/editcheck`'s `replacesOwn` | It excused a lost value in port too. Now only at sea. The default seeds pass; no others were run |
| The oracle's listing before a second `resolve` | It did so for any field of the record. Now only for the same field |
| `TestOneMisspeltFieldDoesNotTakeTheNameOfTheOthersInAnExport` | It had dropped GeoParquet, which is back, with the exact names |
| The known bugs of files, whose cases were rewritten | The old cases were run again. All pass but one, whose fixture no longer links its second sheet. `role_test.go` has that sheet |
| `TestWaitingForSilentCustodiansStaysOnTheClock/boat` | Its fault is milder by one station, as a boat no longer takes the word of one. Its assertions are the same |
| `TestRevoke_TheWayBackKeepsTheOrderOfCorrections` | Stricter at its end. It no longer checks that the conflicts in between are listed |
| `TestSecondTable`, `TestOldLog` and the searches with `StatedOnly` | Their inputs follow new refusals, which other cases assert |
| The oracle's revert at sea | It asks the product whether a record is whole aboard, so it can't see a fault in that answer |
| The page's `undo.test.js` | It follows the fix, and left the message of `writeback.js` without a test |

The models' new rules of undoing restate the product's. No fault was planted, and tests that changed with the last fixes were not read.

Another reader then took most of those, and ran nothing.

| Test | Verdict |
|---|---|
| `TestNoReplayStartsFromACheckpointThatHasLostTheSameLeaf` | Stricter on the count. But no test now wants `Repair` to report damage, and one should |
| `CheckRevert` | Looser, with reason: a revert may end a record that is dead without its target and that one's copies |
| The oracle's `swap` | **Looser than it need be.** It should admit only stranded commits whose past the two boats hold |
| `TestAreasOnWGS84` | No test now checks that a plain polygon's measure is aboard at sea |
| The helper of `gc`'s bad sectors, the tag of a lost root, and the page's boxes | As strict |

## A second reading after 173a2ce3
The reader wrote none of these changes, and planted no fault. Changes after d83854a8 were not read.

| Test | Verdict |
|---|---|
| `Fleet.BuildOnce` in the seven tests of `hoard`, and `TestTopNodes` | As strict: it restores their fault. They don't lose a builder together with its confirmer |
| `BuildOnce` in `TestACustodianIsSentOnlyWhatHasChanged` and `TestCopiesAreListedAndCompressedOnce` | The same bounds, but **no longer on the default path** |
| The set-up of `link.test.js` | As strict. Its route is lifted before the checks at sea |
| `TestNodesThatComeAsAStationGivesUpEarnNoSecondTimeout` | **Milder.** It has one try and not eight, but 16 s for 3, and shortens the station's time itself. So it no longer shows that the real margin is enough |
| The other tests that lost their retries; `TestNewSegmentsGetASecondCopy…` | Stricter |
| `TestASurveyForLostSegmentsAsksNoStationThatIsDown` | As strict, with stations that are truly silent. Of its 4 s it used at most 0.26, in 18 runs under the race detector with six processes on one core |
| The tests of `retire`, and the judge's `refusedAsRetired` | As strict. The excuse needs those words, and a `retire` on that disk |
| `TestAMoveAtSea`, the rogues' proofs, the LAN's tests, and known bugs made plain | As strict, or stricter |
| The known bug of a boat that sailed before a token was used | Deleted. Its replacement was not read |

`TestRepair_CountsTheDamagedChunks` wants `Damaged`. A first draft also wanted 0 of a second repair, which reported 2 again. That was not traced, and is not asserted.
`TestAreasOnWGS84` measures the polygon at sea. Without its margin, that measure says aboard although the query exits 3, which is now a known bug. No fix was tried.

## A third reading after 173a2ce3
The reader wrote none of the changes up to c9251470, and read each that altered or removed a line of a test. No fault was planted. The checker, the page's tests and the race detector were not run.
The reader's own four changes have had no second reader.

### Eased, and put right
| Test | Verdict |
|---|---|
| The model's `Relayed` | **It excused a bug,** and is gone. [The same file contests later corrections](bugs/twice-rescued-import-is-written-again.md), which is now a known bug |
| `CheckRevert`'s `isRedoneSince` | A sound reason, but too wide: after any redo, a listed record could have any values, or stay deleted. Now it must come back with all its old values, and add only the redo's. Seed 40070 passes |
| `TestNodesThatComeAsAStationGivesUpEarnNoSecondTimeout` | Eased in its timing. It has its 3 s and the real handler again, with one try, and passed 20 of 20 at a load of over 100. Its margin is 0.4 s, so a process that stands still can fail it |
| `BuildOnce` in the two tests of copies' bytes | A sound reason: without it exactly half as much is copied. But the default path was untested. Each now runs both ways, with exact counts and the same bounds; 6 of 6 passed |

### Looser, and left so
| Test | Verdict |
|---|---|
| `MayWithdraw` | Sound. An edit whose scope lacks the row doesn't act on it, and `checkWithdrawal` still judges the outcome |
| `CheckImport`'s `undoesOwn` | Sound. It excuses only the mark of a member's revert of its own import, after which the file is to add its rows again |
| The model's new cases of undoing | They restate the product's, so only the sequences' stated values vouch for them |
| `TestADiskWhoseReserveIsUsedUpCollects` | **The old test still fails,** 5 of 5: the ballast frees 1,015 KiB, and the pack needs 2,561. Its mock can't shorten a file, as real disks can, so the change is sound. By the code, a pack with a hard link is still in the old state |
| The known bug of an earlier build's revert of a copy (K40) | **The old test still fails.** It had no copy, and a bare delete for the revert, so the new one is nearer the truth. Neither runs an earlier build |
| `TestKnownBugTheRootOfASwapIsCollectedWithItsOlderBase` | The old test still fails, but was wrong: it aged the base after the call that renews it |
| `TestUpgradeAtSea_KeptQueriesStillWork` | **It passed, and is now a known bug.** A refusal has replaced a wrong answer, and is listed |
| `TestARetiringStationComparesRecordsAgain…` | Gone with its function. `TestRetire_EndsWhileTagsKeepComing` has its busy station, but not its silent one |

### As strict, or stricter
| Test | Verdict |
|---|---|
| The replaced tests of K60, K74 and K106 | **Each old test, unchanged, passed 5 of 5,** K74's with its 3 s. The new ones demand more. K60's first fetches the list of holders: by the code, a boat without the whole list asks for no proof |
| `refusedAsRetired` | It needs exit 2, those words, and a `retire` begun on that disk, though not one that succeeded. Bad input that was committed is judged first |
| The floods | The same load and limit, and one more case |
| "one answer is not taken for that of two questions" | The wait only fixes the order that the test already asserted. Both questions are still open at once |
| The two tests of aliases in `tags_test.go` | They leave out only the new, honest alias of a union |
| `whatASyncGives`, the oracle's `swap` and `noteCopy`, tickets, hearings, the sequencer's scenarios, the simulator, and the fuzz tests' examples | Stricter, or the same |
| The other known bugs that became plain tests | The same inputs and checks, or more. K75's has the usual timeout in place of a short one |

## A reading after 8c8afbac
The reader wrote none of these changes. A fault was planted only where a row says so. The reader's own three changes (a, b and c) only add checks, and have had no second reader.

| Test | Was the old one wrong? | Is the new one as strict? |
|---|---|---|
| `TestAColdQueryTakesFewRequestsWhateverTheDepth` | Yes, it timed the query | **It wasn't:** a read that slept 1 s and then waited for a `locate` passed. Now one query must also keep the limit with every request counted (a). That fault fails, and 15 runs with pauses passed |
| The oracle's `expectUndoneRescue` | Yes, the refusal is new | **It wasn't:** a refusal passed even once the revert was undone. Now the revert must stand (b), and that fault fails. Seeds 0 to 219 pass, but only a sequence meets the refusal. `noteRedo`, which was looser, is gone |
| `TestIDIndex/reads_only_what_is_new` | Yes, a level costs 6 reads | **It was a little looser.** A rereading of the whole log failed the old 2 times in 3, and the new 4 in 9. Its author then added a bound on the reads for one new commit, with no second reader: 17 in 20, and 300 sound runs passed |
| `TestNodesThatComeAsAStationGivesUpEarnNoSecondTimeout` | Yes, a pause failed it | Yes. It fails without `noteGaveUp`, and without the margin |
| `TestNoRootIsPublishedWithRowsMissing` | Yes, its fault could miss | Yes. Without the sums of indexes and anchors, and second opinions, it fails 3 of 3 |
| `TestKnownBugAStarvedRepairExitsLate` | Its model lacked the fix | Yes, and it has a lower bound. **Both are models:** the plain test passes if `rebuildFor` doesn't use the fix |
| The tagged root with many edits (K14) | It contradicted another test | **It asks less:** a `sync` alone still doesn't make the root, and a second `tag` does. The manual says so |
| The known bug of an earlier build's rescue | Yes, it ran today's rescue | Yes. Its old input, a file edited to call nobody current, still has the carried work undone |
| `TestRevert_KeepsEventsWhole`, `TestRescue_AfterItsRevert…` | They asked for fixes that were withdrawn | **They ask less.** What is broken again has known bugs' tests |
| The known bugs of higher events and names, K40 and K62 | No, their cases are fixed or refused | Yes. Plain tests have the old inputs |
| `TestRevertOfAMove_OfTwoHauls…`, `newHarbour` | Yes: a split haul, and a join without its hook | Stricter, and the same |
| `TestStatusOnceAnOldBackup…`, `TestCopyFromASlowBuilder…`, `test/sim/busy_test.go` | No | The same, or stricter |
| The model's `restoring` | Yes, it woke an undone row | It restates the product. `TestRevert_OfADeleteWakesNoOtherUndoneRow` states the values |
| `test/attack/falserows_test.go` | No, its bug is fixed | Stricter. It fails without the second reading of the commits |
| The set-up in `replay_test.go` | Yes, the last stations to stop could mend the fault | Yes. It still wants a replay |
| The four changes of the reading above | Yes, too loose | Stricter. But one dropped a sequence with a fork, which is back (c), and passed 30 of 30 |
| The random searches, outside this repository | Yes. A taxon may be refused, and a polygon holds on every turn of the world | For polygons. **It excused refusing a family where all records state theirs,** and failed on the refusal for names that a classification lacks. A copy that mends both passed three seeds, one with faults. Neither demands a refusal |
| The upgrade drill's `--replace`, outside this repository | Yes. `docs/files.md` asks for it after a revert of a version 1 import, as it did at `d98252e2` | Yes. Only that case gets it, and the checks are the same |

## A reading of the tests of sheets, splits, rescues and old data, after d3ab02e9
The reader wrote none of these changes. Its own two (a and b) only add checks, and have had no second reader.

| Test | Was the old one wrong? | Is the new one as strict? |
|---|---|---|
| The oracle's `CheckCorrection` | Yes, for a sheet with no root | For `update` and `delete` it is the same. For a sheet it demands more of patches, and **allows either outcome if the id has had two rows.** `TestRootlessSheet` pins those. Sparing a first row, and replacing a patch, each fail the oracle. Replacing a put fails that test |
| `TestRevert_TellsOfSplitEvents` | It demanded the deleted guard | **It wasn't:** `one_was_put_since` could list anything, or nothing. It must list `b` again (a) |
| `TestRevert_OfAMoveAtSea…`, `TestRevertOfAMove_OfTwoHauls…` | Likewise | Yes. They want the places and the warning |
| `TestRevert_OfTwoMovesOldestFirst`, `TestASplitHaulIsFoundWhenItIsRead` | No | The same, and stricter |
| `TestAreaKeptWithoutMargin` | It demanded an answer that can be short | Yes |
| `…_isAboardOnlyIfItsQueryWorks` | Likewise | **It wasn't:** it passed if nothing was ever aboard. The query without a margin must be (b) |
| Six cases of `TestUpdateColumn`, and the known bug of the edited cell | They demanded a guess | They ask for a refusal, by its words, in place of a value |
| `TestRescue_NamesTheReverts…` | No | It takes a report where the old took only a refusal, and wants the exact reverts. In `under_an_undone_edit` it doesn't check that undoing them gives the boat's records |
| `TestRescue_ThatDoesNotTellOfCarriedCommits…` | No | The member keeps its records, as before. **It asks less** where the originals have arrived: the revert used to spare them, and is now refused |
| Two cases of `TestOldLogInPort` | The first import now writes notes | They no longer count its edits, but check the records, and that the next writes nothing |
| `TestKnownBugARevertOfAnUntiedCopyIsUnknown`, deleted | Its commit was made by hand | The tied cases are unchanged. That no build wrote the other rests on its author's reading of the history |
| `TestImportInPort`, the images' imports, `revert`'s `undo_test.go` | No | Stricter; a report and a second import in place of the known bug; the same |

## The tests of files with two readings and short answers, by a second reader
These changed after `d3ab02e9`. None has another limit, timing, workload or seed.

| Test | As strict as before? |
|---|---|
| `TestImportInPort` | Stricter: it asks for the replaced ids too |
| `TestImportCountsWhatItTakesAsCorrected` is gone | Yes. `TestImport_ListsTheRowsThatItReplaces` has its five cases, with exact ids. Four that counted 0 now count, on purpose |
| `TestKnownBugALikeTableIsTakenForACorrection` is gone | **It asks for less:** a list of the six ids, where it had asked for a refusal. The first table is still replaced |
| `TestKnownBugAFolderRestoredInPlaceSkipsARowAtSea` | **It asks for less:** the fault is the same, but the value is right only after a second import. That the sync names that import, once, is new. |
| `TestImport_InAFolderThatWasRestoredInPlace` | **No, and put right.** It shared those lines, and so would have let a folder that can tell skip the row too |
| The known bugs of an unknown datum and of an unlisted genus | **They ask for less:** an exact count and names, where they had asked for the record or a refusal. They cover more kinds of answer |
| `TestKnownBugASplitRowWhoseHalvesLookLikeRowsIsTwoRecords` | Stricter: the same bytes must be refused |
| `TestSplitRows_amongShortOnes`, `TestRowsThatWouldMakeUpARecordAreRefused`, `TestLinesThatAreNoData` | **Looser for sound files.** Five tables of short rows that had to be read are refused, or were rewritten. That is the price of the fix, and the changelog has it. Every refusal stays |
| `TestNDJSONValuesAreNeverTouched` | Yes. Its note of a repeated id moved to `TestSummary_NamesALineThatIsDroppedPastTheSurvey` |
| `TestUpdateColumn` | Six edits that were mended by a guess are now refused, so those sheets need an option. The known bug of an edited cell is its case `an_edit_made_a_bit` |
| `json_items_test.go`, `spelling_test.go`, `following_test.go`, `export_owners_test.go` | Yes: a new signature, a package's name, and added tests. No test of `index` or `taxa` changed |

Changed by that reader: `TestWrappers` asks a nested wrapper's refusal to name its path, and the known bug of a row whose id was made without its date
is now `TestTermsWithUnits_DoubleNoEarlierImport`, with a new one for what is left at sea.

## The tests of named rows, by a second reader
None has another limit or timing. See [the rule](rows-that-hide.md).

| Test | As strict as before? |
|---|---|
| The five known bugs | Yes. Each input is an ordinary test, a listed history or a sequence, with the right value. That of the query at sea also counts its records. The redo has other patches, and a keep too |
| Two cases of `TestUndo` | Yes. They still want exact values, and the conflicts that went were between a value and its own correction |
| The generator of `record/model`, in `TestRandomEdits` | **No, and put right.** It drew names in nearly every history, so few were left that only the ranks decide. Its earlier streams run again beside the new. `TestStatesOfUnnamedEditsAreFrozen` pins 2,000 of them to the bytes and conflicts that `d3ab02e9` gives |
| The same generator in `settle` and `atlas`, and the stories of `revert` | The checks are the same, on other streams. They still draw commits that name no row, but seldom a whole history of those |
| The model's `waits` | Yes. It now says what the format did already, and the product's rule is unchanged |
| `TestRandomHistories` of `atlas`, `TestRepair_CostsOnlyTheLostRun`, the seeds of `FuzzShare` | Yes: a new flag, and a new signature |
| `TestHotPathsDoNotAllocate` | Yes. Every earlier path still allocates nothing. Two new ones may allocate twice |
| `test/editcheck`'s judge, and the oracle's `checkWithdrawal` | Stricter: each has lost an excuse |
| The oracle's `PlanRow` | It follows the product: another member's undone row no longer refuses a file |

## The tests of the seal, the two sides, deposals and warrants, by a second reader
Each was read against `d3ab02e9`. **Three were looser.** Two are mended, and the simulator's costs are not.

| Test | As strict as before? |
|---|---|
| The simulator's `usualCosts` | **No.** Sorting and building cost half as much, so that two sides cost what one did, and the scenarios' limits in seconds stayed. So those no longer show what the second build adds to a fault. At `324ce7a9`, 17 cases failed with the old costs and 7 with the new, as far as each run got in 7 minutes. Only the old costs failed `TestWhatALostSequencerCosts`, `TestAStationThatSeemsUpButHoldsUpJobsIsPassedOver` and `TestSlowStation_returnsWithoutFlapping` |
| Its `calmTimeout` | Yes, with today's costs: it is doubled where they are halved. It must go back with them |
| Its tests of a builder that is lost after the vote | Yes. They lose both builders of a segment, and still want exactly one's share built again. A replay must cost less than half of both sides' work, as it had to cost less than the one's |
| `TestCallsSettleWhileTheSecondStationFills` | **No, though only a comment had changed.** The second station now built all of the load, so it lacked nothing. It now joins after the load, and the test checks that it lacks segments. With `copy` refused, the same three calls settle. With `walk.bulk` refused too, as before, they no longer all do, for [an atlas of two waits](two-sides.md) for a partner that can get no segments. `TestALargeCallWaitsAndLosesNothingWhileTheSecondStationCanGetNoSegment` pins that |
| The simulator's `unrest` | **No.** A deposed first station was excused from leading, and nothing checked that it ever led again. `outlastDeposal` now runs until the term is over, and demands that. That happened four times in seeds 1 to 40, and held |
| The simulator's `noteSums`, `checkRoot` and `storm` | Yes. Sums may also disagree while a station lies, which is a new phase. A vote now needs a seal too |
| Its `calls`, `jobs`, `stages`, `sequencing` and `station` | Yes. They follow the machines, and change no limit |
| The three known bugs of a false root and of `fresh` | Stricter. Each has the old forgery, and more kinds of seal. Two demand the true root where an error used to do |
| `TestASequencerThatDoesNothingIsReplaced`, `TestElection_PutsAFitStationBeforeABenchedSequencer`, `TestAStationThatMissedAStationsJoin_ServesItAndNotItsThief` | Yes, line for line. The last two have a further check |
| `TestAStationsFalseRowsMakeNoRoot` | Stricter. The call must settle, without the planted value, and the rogue must be named |
| `TestRowsThatAreGarbageMakeNoRoot` | Stricter. The same nine cases, and one more of them must end in a root |
| `TestFalseUncopiedEpochsMakeNoRoot` | Yes. The same five bases, and the same checks of the root. The four false ones must get no job |
| `TestMadeUpRoot`, `TestABoatsWordIsNoProofOfAnAncestor`, the mangled votes and offers | Yes. They forge today's messages |
| Those of `replay_test.go` and `TestTopNodes` that lose a builder or a lead | Harsher: two of five stations go at once. Each still checks first that nobody else has the nodes. The count of top nodes has the same two limits |
| `TestCopiesAreListedAndCompressedOnce` | Yes, for large segments: 160 edits for two, and the same equation. It no longer shows that for segments which share a bundle |
| `TestACustodianIsSentOnlyWhatHasChanged` | Stricter. The same 64 KiB, now over four stations too |
| `TestASmallCallCostsEachStation…` | Yes. The same fleet and limits, and the partner is one more kind |
| `TestRetireHandsOnRootsThatHaveNoSegmentOfTheirOwn`, `TestAllCopiesWaitsForTheCommitsOfASecondHead`, `NewWrongFleet` | Yes. Set-up: a made-up root needs a seal to get as far as before |
| The scenario `trouble`, `TestACallIsToldOfASequencerThatSaysNothing` | Yes, for what they pin. The long waits that they lost are the stall that is now ended, and `stalling` has the small call |
| The scenarios `lost-rows`, `new-sequencer` and `revival` | Yes. They still pin every action |
| `TestAgreed`, deleted | Its subject is gone. A dispute, a stuck or failing second station and none at all are in the scenarios `disputes`, `partners` and `no-second-side`. Three of its cases let work count unchecked, which is now forbidden |
| `TestRebase_ofAnInheritedEpochSortsNothingAgain`, deleted | It pinned a saving that is gone with the offers' rows. `offered-again-to-the-next` still takes a new sequencer through the same rebase |
| `TestAHostileStationLeavesNoListThatWeighsDownSwaps`, deleted | Its subject is gone |
| `TestABoatLearnsOfAStationInASwap…`, the rogues' joins, `TestAStationThatNobodySawJoin…` | Yes. The last still has a rogue that never joined |

Changed by that reader: `TestKnownBugAStationsWordIsProofOfAnAncestor` is `TestAStationsWordIsNoProofOfAnAncestor`, with the same steps, and it names the records.
`TestAStationsFalseRowsMakeNoRoot` shares its rows' maker with other tests, and `TestABoatCannotActAsAStation` has the new method `vouch-runs`.
`TestPending_LeavesOutASettledCommitThatAFileBringsBack` restarts its boat once more, with the same checks. A sync now proves that a boat's own commits are settled, and the boat remembers that until it stops.

## The judges of random histories
No seed, limit or workload has changed. See [the seeds](bugs/new-seeds-of-the-random-histories.md).

| Judge | What it now allows, and why it misses no loss |
|---|---|
| The model's `CheckCorrection` | A correction outside the patch's scope is not replaced. The next clause knew that already, and the merge rule is compared afterwards |
| The oracle's `noteCorrection` | At sea, a sheet may conflict with its member's own value, if a restore has taken that commit from the folder. It can't learn the author there. That only keeps more |
| The oracle's `load` | One more of the refusals that name `--corrects`, and only if the file would overwrite four values or more |
| The model's `CheckImport` | A tombstone that a revert found, and only wrote again, is judged by whoever held it before. One that the revert brings back is judged as it was |
| editcheck's `isRedoneOnNothing` | A delete need not show if it was undone, and every redo found the record gone. Whatever took the record away is judged by itself |
| editcheck's `isBroughtBack` | An edit is replaced by a put, and then undone to no effect. Undoing the put brings its value back, as promise 59 says. `accountsFor` allowed that value, so the judge contradicted itself |
| The oracle's `compareAboard` | **Looser.** A list of conflicts at sea now has those within a pending row whose record is not aboard, and says that it is partial. There each listed value must be the model's, but some may be lacking |

## The judges and the last fault tests after d3ab02e9, by a second reader
Each was read against `d3ab02e9`. **Four were looser.** Two are mended, and the simulator's two are not.

| Test | As strict as before? |
|---|---|
| `CheckCorrection`, `noteCorrection` | Yes. Each allows only a value that stays, and another member's patch must now stay |
| The oracle's `load` | Yes. The new refusal needs two rows that each lose two values, which is the product's own bound |
| `CheckImport` | Yes. Only a tombstone that the revert's target had not removed is judged by its earlier holder |
| `isRedoneOnNothing`, `isBroughtBack` | Yes. In both, the revert that is said to account for the value is judged by itself |
| `compareAboard` | **No.** It also went easy on a record that could not be read at all, took a conflict of one value, and let a row's own conflicts go unlisted. Now only a pending row is excused. It must be listed just if what is aboard has a conflict, each with the shown value and another |
| `TestPending_LeavesOutASettledCommitThatAFileBringsBack` | **No.** The restart kept its checks, but the old steps were no longer run. Both are now, and without the restart the list must be whole |
| The scenario `busy` | Yes. It is newer than `d3ab02e9`. Its old steps are in `returning`, with a shorter limit, and both sides of each limit |
| The simulator's `missedAfter` | Yes. Real stations miss a stopped one by their pings, and simulated ones never did. It comes later than any limit for a lost station, and not for one that is paused or cut off |
| `TestMangledReportsCrashNoSequencer` | Yes. 60 orders, and each fleet must settle and recover. One fleet got them all in the run that was watched |
| The seeded bug of top nodes | Yes. `stuck replay` is the next check of the same function, and the seed must pass without the bug |
| The search of 900 seeds | **No.** Every seeded bug may now be three times as rare, though only that one needs over 300 |
| The seeded bug of incomplete rows | **No.** With the sums off it had to end in `wrong root`. Both halves now look for `sums disagreed`, so the first would pass if `-no-sums` did nothing. It should demand the words of sides that differ |
| The new custodian's count | Yes, where it can hold. It skips a segment only if no station of the builder's side has it, and still wants 20 |
| The lost builders, in the simulator | Yes. The same equation for the pair, half the bound for a replay, and nothing built again for one alone |
| The lost builders, in `replay_test.go` | Harsher: two go at once. `TestACollectionSparesTheCheckpoint` looks only at whole segments, and now fails if there is none |
| `wired_test.go` | Yes. The caller is listed as a station, and the checks are the same |

## Sheets at sea, a revert's null and a filler, by a second reader
Each was read against the commit before it. **Three were looser,** and are mended. The oracle's seeds and sequences pass with both of its changes.

| Test | As strict as before? |
|---|---|
| The oracle's `corrects` | Stricter about loss: another member's changed row must now stay, as a patch had to |
| Its `noteCorrection` | **No.** At sea, or after a collection, any first value of another member's could stay in a conflict, even in silence. The manual promises a warning that names the record, so only those that the import has named are now excused |
| Its `resolve` | **No.** It is right to look only at what is aboard of a pending row, and the model still judges what lies under it. But a list that failed for any reason counted as having no conflict. Now only one that says it is partial will do |
| `TestRootlessSheet_AtSeaKeepsBothAndCountsWhatItCannotJudge` | Stricter: the same steps, and the sync must list both conflicts. So it also has the case of the known bug that was deleted |
| `TestRootlessSheet_AtSeaUndoesNoRow` | **No.** Its sheet lost the two cells that differ from first values, whose outcome had changed, so nothing said what becomes of those. A second sheet now has them, and all values of each conflict are checked |
| The model's pin of a revert's null | Yes. The comparison is still exact, and editcheck, which doesn't use the model, has the history that needs it |
| The filler of `TestWithNoByteFree_ABoatListsHandsOverAndFreesItself` | Yes. Only the way to make room before the last `verify` has changed, and every command before it still meets a full disk |

## The last reading after d3ab02e9
The reader wrote none of these changes. **Four were looser, and are put right. One is looser and stays so.** The reader's own changes only bring back or add checks.
The simulator's figures are of `e38d891b`.

| Test | As strict as before? |
|---|---|
| `bench scale`'s waits for copies | **No, and put right.** A wait after a burst, or the last one, that ran out was only a mark. It fails the run again. It still takes no time from the next measurement |
| `TestCongestion_redoingDoesNotFeedItself` | **No, and put right as far as can be.** Its limit of 1.1 for each of two seeds became 1.05 for the sum of four. The old limit is back beside the new, and **seed 0 misses it,** at 1.101. Over 20 seeds, benching made a backlog take 0.92 to 1.14 times as long, and 1.03 on average. Two were over 1.1. That is a known issue now, with its own test |
| `TestRescue_ThatDoesNotTellOfCarriedCommits…` | **No, and put right.** It took the wanted records from the station after the rescue, so a rescue that lost the current member's would have passed. It checks for that again |
| `TestAPI`, deleted | **No, and put right.** Two of its three subjects are gone, as the changelog says. The third is back as `TestOptionsAreComparable` |
| `TestATransferGoesOnAfterARestart`, 40 kB more for many records | **No, and left so.** Three more runs cost 8.7, 9.9 and 11.0% more than in one piece, so the product misses the tenth about as often as it meets it. The first cut loses what the boat had yet to save. The other two cases cost 4.4 to 6.7%, and get nothing |
| The 1,000 bytes for each connection in those tests | Yes. They were there from the first, and the target leaves handshakes aside. With them, a link that carries 20 kB at a time costs 3.2 to 7.6% more |
| `TestAnUploadOnAThinLinkOutlastsAShortTimeout` | Stricter: the known bug's very steps must succeed |
| `TestNewSequencer_keepsNearToTheSides` | It is new, so nothing was loosened. But **its limit describes one seed.** Over 24 seeds, 0 to 24 of 120 stations changed sides, and five seeds were over its 15. It tells inherited sides from new ones, where 79 moved, and shows no bound |
| `TestLostBuilder_failsNoEpoch` | Unchanged, but **it passes by its dice.** It was run with three other sets of seeds, and two failed. None of those 10,368 losses failed an epoch, but after three a call took over the test's minute (below) |
| `falserows_test.go`, `uncopied_test.go` | Stricter, as the readings above found |
| `follow_test.go` | Yes. The 60 mangled orders may now go to several fleets, so no one sequencer need get them all. Each fleet must recover |
| `leftbehind_test.go`, and `TestSmallRuns` of `tools/bench` | Their subjects are gone: the stations' signed lists, and five benchmarks |
| `datum_test.go`, `splits_test.go`, `confirm_test.go` | They pin new rules as exactly as the old. Each now wants a refusal, a warning or a wait in a case that used to be answered, as the readings above say |
| `replay_test.go`, `newrecords_test.go` | Harsher, and stricter |
| The tests of tags, conflicts and timeouts in `test/e2e`, and the lanes' marks | Yes. Only names have changed |

**One of those losses was traced:** station 5's at 21 s, with the seed 21,000,000,019. It was on the smaller side, of four with the sequencer. Two stations then built nearly all of that side's documents,
and the sequencer alone half of its indexes. So that side ended 38 s after the other, and two calls came 2.5 s after the test's minute. Nothing was built wrongly or lost.
That is one more of [the faults that two sides make dearer](two-sides.md#faults-that-are-dearer), and a change to the machines will more often than not bring such a case into the test's own seeds.

## A second reading, and a try of the last fixes
The reader wrote none of the last reading's changes, nor those from `fb59e383` to `82290673`. **No test in the repository became looser in them.**

| Test | As strict as before? |
|---|---|
| `bench scale`'s waits, the rescue's test, `TestOptionsAreComparable` | Yes. Each wait ends as it did before it was loosened, and the others only add checks |
| `TestCongestion_redoingDoesNotFeedItself` | Stricter than the sum alone, but **not as strict as at first.** Seed 0's miss is only logged, so nothing but the sum bounds it. The known issues say so |
| The lanes' marks | Yes. A script compared each test's mark with the old lists, and all have the same lanes |
| Two known bugs that became ordinary tests, and `syncAndCount` | Yes. The fork has the same history, the species has more names, and the count runs as a user's sync now does |
| The known bug of a row that is doubled at sea | Yes. Its check of the warning is now a test of its own, with the exact count |
| `TestSortedPage_HoldsNoWholeRecords` | Stricter. The limit is the same, an import's edits can no longer hide a page, and the rows are weighed too |
| `TestRevertAtSea…` and `undoes` | Yes. The lists are still compared exactly, and the count is the same for every list that it had |
| `TestDebianScripts`, `TestSmallRuns` | The first wants the same calls. The second went with its five benchmarks |
| The script for a boat of protocol 1 | Yes. It also takes exit 2 for a refusal, but only with "token is damaged" |
| The script for repeated transfers | Stricter in outcome, as the sync must succeed, and **looser in time:** 240 s for 110. The upload takes 118 s, so one that sent everything twice might pass |
| The rest | Yes. Only names have changed |

These were tried on the real programs, but for the forks.

| What | Outcome |
|---|---|
| 710 publications from a boat, between random puts, moves, deletes, imports at sea, reverts and another boat's edits | Each equalled a fresh one. None of 1,888 secrets was in a public folder, its log, its credits or its latest roots. With no pending record taken for a mate, two of two runs differed within 14 publications |
| Odd names in `query`, `summary`, `checklist`, `update` and `delete`: cold, kept, at sea and upgraded | Whole, or with the warning, **but for a kept name with an accent** (below) |
| 38 killed syncs | One lost its conflict. That fits [the gap after the note is deleted](bugs/two-last-short-answers.md), so a kill can hit it |
| HTTP lists at sea and with the station killed, `at_least` from eight clients at once, and 336 `HEAD`s between changes | Each list was whole, marked or a 503. One client wrote. No answer was old |
| An archive's uncounted headings | **`dwc:scientificName` or `Scientific Name` still made a record,** and no longer do in a first row. Two cases of the test passed without the rule, and now fail. One heading alone is still taken for a record |
| 120 histories that rescue and revert on a fork | All agree with the model |

**A kept name with an accent.** `d3ab02e9` kept only the name's own bytes, and a search now also reads its form with loose accents. After an upgrade at sea that leaf is not aboard, so the search exits 3.
`--aboard` answers, and a sync ends it. No filter selects only the old keys, and what a filter selects can change only with the protocol.

The scenario `stalling` of `intake` expects one more `dial a`, since [a station hangs up on a deposed leader](bugs/a-deposed-sequencer-leads-alone.md). A second reader found it as strict: it still pins every action, and the others are unchanged.

## After `30dd7ed6`
The reader wrote none of these changes, and read every test that had lost or changed a line. **One looser judge hid a bug.**
The reader wrote that fix, and the three repairs of tests, which are marked *mended*.

| Test | As strict as before? |
|---|---|
| The oracle's `corrects` | **No, mended.** It no longer demanded a conflict where another member's row had filled in an empty field, and [the product had lost that too](bugs/a-sheet-replaces-what-anothers-row-filled-in.md). It still allows more conflicts than it did: with one's own values, and after any collection if the command warns. That follows the new rule |
| `TestExposureIsRefusedOrTold` | **No, mended.** The case of a lost answer was dropped. It is back, and wants no second `--accept`. The other warnings became refusals |
| `TestUpdateColumn` | **No, mended.** `nulls` had stopped running on a sheet with no root |
| `TestAllCopies_AskersShareARollCall` | Stricter if the askers take under 1.2 s, and **looser if they take longer,** as it now bounds the promised rate. A new test shows the sharing with no clock |
| `TestGoldenFolders` | Its checks are the same. It now accepts a loss before it collects, as unpacked folders are restored ones. So **it doesn't show that a fleet which is upgraded in place collects unasked** |
| `TestASyncWhoseFiltersDataDoesNotComeFails…`, `TestAPrefetchLeavesRoomForItsSync` | They want an error for a warning, and still a settled head. The first **no longer sees that the root was fresh and its conflicts counted** |
| `TestAnOldHeadOfWhichOnlyAShareIsLeft…` | Yes. It had taken a marked root's data to be gone, and now waits until it is. It then demands the same |
| The checker's model of reverts | Yes. It still predicts one exact state. A row whose import is undone now stays away, as the manual says. `release --all` does what the bare command did |
| The seeded bugs | Yes. Eight are aimed at the code that replaced theirs, and must cause the same violations within as many seeds. They were read, and not run |
| `old-disks`, `witnesses-change` | Stricter: three more waits |
| Seven tests of restores, and a case of `TestSyncedDrive` | Yes. They accept the loss before they join or collect, and check the same. The restored founder must still call no root fresh after that |
| `test/attack`, `TestPublishingWhileStationsFail`, `TestFlippedBits…`, `TestAnUploadGoesOnAtAnotherStation`, the oracle's `forget` | Yes. Only the set-up has changed, and the faults and checks are the same |
| Seven `TestKnownBug…` that are gone | Yes. Each successor wants the right answer. That of a changed roster on a full disk allows a minute for 3 s, and now also needs `revoke` to succeed. A merge of *large* roots on a full disk is still a known bug |
| `TestSearchCheck_DoesWithout…`, `TestSummary_NamesTheRecordOfARow…` | Gone, as they pinned bugs. `TestChecks_outlastAnOutage` and `TestImport_OfAMendedRowWithoutAnID` want more |
| Split hauls, reverts at sea, a review since a collected root, cleared cells, edited events, tables that share ids, doubtful numbers | They follow the changelog: a refusal or exit 3 for a warning or a guess. `TestRowsUnderNewIDs/next_day` now changes the tags too, as a log that differs only in its date is refused |
| `test/editmodel` | It mirrors the new rules of reverts, so it is no independent witness of them. The oracle's laws are unchanged, and it now fails a revert that leaves a whole record out of reach |
| The sequence `the_same_revert_at_sea_lists…` | Yes. The other boat now asks for the swap, as a manual one that is called only carries that import. The checks are the same |
| The rest | Yes. They pin a new rule as exactly as the old, or only names and set-ups have changed |

## After `140bbd08`
The reader wrote none of these changes, and read every test that had lost or changed a line. No skip was added, and no older limit on the simulator's times was raised.
**Seven tests had lost a check.** The reader wrote their repairs, which are marked *mended*, and none showed a bug.

| Test | As strict as before? |
|---|---|
| `TestCrowd_AFewMembersDoNotRunHundredsOfRequests` | **No, mended.** The budget of memory now stops its walks first, so it passed with no bound on the shared places. `TestCrowd_MembersShareTheSparePlaces` wants the exact number, and fails without that bound |
| `TestFixedSeeds` | **No, mended.** It no longer wants a replay of top nodes. Its stand-in, `TestLostTopNodesAreReplayed`, had no other fault, and left out the checks of sums and of replayed hashes. It now has those, and runs in a storm too |
| Ten seeded bugs that are provoked | They must cause the same violations, in at most 300 seeds. Whole seeds still show nine. **None of 300 shows a replay of top nodes that never ends,** for which 900 were allowed |
| Four other seeded bugs | Yes. They are aimed at the code that replaced theirs. All were run |
| `TestSlowStation_falseSuspicionsDoNotSpread` | **No, mended.** Among 250, its seed now benches nobody, and a second was added. The first thinned out the second's cost, and is now left out of the sum |
| `TestOverload_rootsKeepComing` | It is new, and **the product misses its limit when a tenth loses power.** That miss is [only logged](one-budget.md#what-it-gains) |
| The tests of parcels | **No, mended.** All had moved to parcels as they are ready, though a query with a limit gets them in order. `TestParcelsInOrder` runs eight that way too |
| `TestHalfOfANewSegmentsParcels…` | **No, mended.** It chose the twin itself, and so would have passed if no delivery did |
| `TestAreasOnWGS84` | **No, mended.** A box [now shifts datums](bugs/box-misses-what-the-same-polygon-finds.md), but nothing checked what one that is kept without its margin finds and says at sea. `TestAreaKeptWithoutMargin` does |
| The known bug of the law of redo | **No, mended.** It has another history, as [the old one was fixed](bugs/undone-patch-revives-an-undone-value.md). No test played that any more |
| The judge's `onEitherSide`, `TestFilterMeaning` | Yes. Exactly 180 is -180, as promise 146 now says, and the judge still predicts one answer |
| `TestAllCopies_RestsOnNewAnswers` | Yes. The silent station ignores both kinds of roll call, and the checks are the same |
| `lulls`, `TestThrottle`, `TestAfterQueries`, `TestBesideCalls…`, `checkpoint`, the scenarios of lag | They follow [the new rule for copies](copies-come-last.md), and what lags in them is now [a large call](bugs/middling-calls-starve-large-ones.md). **No time bounds a copy's crawl beside large epochs any more,** and large calls wait for it instead. `TestQueue_…` allow half of a rate, where the old were exact |
| `urgency`, `jams`, `lost-owner`, `busy-holder`, `partners`, `remaking`, `reports` | They follow [the budget](one-budget.md) and [the pauses that double](busy-is-an-answer.md), and still pin every action. `twins` replaces the first |
| `arrivals`, `TestArrivals_amongHundreds`, the tests of who is spared | As exact, for [a shorter wait](cutting-a-burst.md#tests-that-changed) and [witnesses that build](sources-of-documents.md) |
| `TestWindowUpdatesWaitForCompany` | It follows [the new rule](what-a-packet-costs.md): a lone update is never sent |
| Ten `TestKnownBug…` that are gone | Yes. Each successor wants the right answer or a refusal |
| `shared_ids`, `sums`, `one_table`, `every_date`, the page's sheet at sea, a generalized subspecies | They follow new refusals and cuts. To mend every date of a log without ids [takes a `revert` first](bugs/corrects-deletes-yesterdays-log.md) |
| The rest | Yes. They only add checks, or names and set-ups have changed |

These changed after that reading, and each had a reader who did not write it.

| Test | As strict as before? |
|---|---|
| `uncopiedFleet`, for four tests of lost builders | Yes. It loses the pair that built most together, where it chose the twin by custody and sometimes lost nothing. The edits, limits and checks are the same |
| `copyWithATag` | Yes. It now waits until the station has let its epochs go. `all_copies` comes a tick sooner than it did, so an epoch still held the root, and two tests of known bugs passed. The tests that want the root kept could have passed for that reason too. |
| `TestDelivery_looksOnlyAtWhatMoves` | Yes, for idle connections, as a mutant shows. It would no longer notice a call that pings all others. It failed once under load, with two connections looked at where it wanted one. A call returns before its stream has ended, so presumably another's last frame came late. It now allows another connection only if bytes have moved on it |

## After `8e119f03`
The reader wrote none of these changes, and read every test that had lost a line or gained one inside an older case. No limit, timing or seed was loosened, and no older test got a skip or a retry.
**Two tests had their workload changed after a failure,** and one of those is put right. No promise has changed: `docs/promises.md` is the same, and the full list differs in one link.

| Test | As strict as before? |
|---|---|
| `TestABusyStationRefersNewQueries…` | **No, so it is as it was, and [the product is mended](bugs/a-parcel-is-dropped-just-before-its-end.md).** What it counted was a fetch to the end, and the query after that read the boat's own store. So nothing showed that a *query's* parcel is kept for the next boat, and `TestParcelsInOrder/referred` took them in any order |
| `TestACollectionDoesNotWalkTheRoots…` | **Its limit is the same, but it now runs only the case that meets it.** The first collection reads 402 chunks if it expires the loaded root, and otherwise 341, of which the later 118 are over a third. It still catches a later one that walks the roots |
| `TestAllCopies_AskersShareARollCall` | Yes. It waits for the heartbeats first, has the same bound on the plain roll, and now bounds the busy one too. It no longer meets a station that has just learned a root |
| `TestDelivery_looksOnlyAtWhatMoves` | Yes. It waits for the write to return, and then wants the same |
| `TestCrossedDeposals…` | Stricter: the three seeds that failed |
| The laws of undoing | Stricter. Long histories now keep "redo", "redo all" and "apart", and each history that broke one is an ordinary case. What they newly excuse is only of the new law "whole" |
| `test/editmodel` | It mirrors the new rules of reverts, so it is no independent witness of them |
| `TestKnownBug…` of a silent neighbour, a dry run, formulas, digits, and a row that is mended in two things | Yes. Each successor has the same steps, and wants the right answer or a refusal. The last one's known bug goes on with another row |
| Three of names in many spellings | Yes. `TestSummary_joinsWhatFiltersJoin` and `TestSpecies_isFoundInEverySpelling` have their cases and more, and allow no refusal |
| That of a species with an accent that an earlier build kept | Yes, with another set-up. The boat now has that build's note of the kept query, which the old test left out. It wants the record, and the exact warning |
| `unjudged.txtar`, and the known bug of a particle | Yes. They use a particle that no list has, and the old one must now be found |
| `TestOddCharacters…`, deleted | Its subject is gone |
| `TestCSVExport_StartsNoFormula`, `TestAGeneralizedNameKeepsNoWord…` | Stricter |
| The page's tests of undoing | Yes. An undo that is refused no longer asks first, and they want the same errors. `handins` wants a new count as exactly as the old |
| `TestAFlawedPositionIsShared` | It is new. A record that must stay exact got another latitude, as one that shares a coordinate with a flawed position is now hidden |
| `TestSyncedDrive_LeavesOutNoRecordAfterAThird…` | It is new, and **was loosened after it was written:** it allows exit 3 if the seal has no summary, which is up to the run. It never allows a short answer. That exit is [a known issue](bugs/synced-drive-ends-a-kept-area-at-sea.md) |
| `TestManySearchesWaitForMemory`, new and gone again | It pinned [a wait that starved kept queries](bugs/requests-that-took-no-hold.md). Its successors want no wait, and small spools. No test bounds the memory of many searches together |
| Those that clone a disk, and the rest | Yes. Only types, signatures and stand-ins have changed |

Eight tests of known bugs had stood among the proved limits or the chosen behaviour, on grounds that were only a cost. They are known issues again, and [the list](bug-list.md#the-205-rows-that-were-known-at-30dd7ed6) says why.
The reader's one change to an older test gave the loss of power in `TestOverload_rootsKeepComing` a name, for a known bug to share.

### After that reading
Two later changes were read by someone who had written neither. `web/test/handins.test.js` had expected "changes 2 records" where the diff has one, and now wants one, and word of the other: that is stricter.
`test/editmodel/undo.go` got a new case for an unset, which was undone with its fix. `TestManySearchesWaitForMemory` went with its queue, and its two successors were written by the fix's author.
