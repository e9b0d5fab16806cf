# The fault tests that changed between d609c87 and 3d70ca8

They were checked apart from the work that changed them, for limits, timing, workload, seeds and judges. **Two were looser.** No test function of d609c87 is gone.

| Change | As strict as before? |
|---|---|
| Checker: `campaign.go`, `main.go`, `run.go`, `history.go`, `traffic/peer.go`, `traffic/errands.go` | Yes. They add the drills, and record each call's timeout |
| `judge/judge.go` | **Not quite.** Any call that printed `truncated` was excused from having to succeed, and only `checkListing` made up for it. Now only a `history` is, with exit 3 and short retention. That a part must exit 3 is new, and only drills may expect exit 2 |
| `judge/accounts.go`, `traffic/finish.go` | Stricter: cut histories are judged, and the large profile's `history` must succeed again |
| `disk.go` | Yes. The same dice flip the same bits, and a second one in half the bytes, as a store now mends one |
| `upgrade.go`, `mutants.go` | Yes. A boat of protocol 1 must now be refused, [on purpose](early-protocol-1-boat-misreads-records.md). The mutant is the same bug |
| Attack tests: rogues are welcomed (3d70ca8) | **No.** No check changed, but no test met a station that gets on the roster without joining any more, and [the product does stop for one](a-station-that-nobody-saw-join.md). A test now shows that every time |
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
| `TestARefreshWhoseRecipesDoNotComeLeavesTimeToFetchLeaves` | Half the timeout for recipes, and the walk after that. With only the half taken out it passes at its first try, as a walk on loopback needs almost no time. So this test doesn't pin the half |
