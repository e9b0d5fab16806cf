# Bugs that faults found

Each entry says what was seen, why, and which test now holds it. The promises are numbered as in
[PROMISES.md](../tools/checker/PROMISES.md).

## No commit could be read back

- **Seen:** at 483b02d, in the checker's first run and with no fault: "run is not signed by its author" (promises 1, 15).
- **Cause:** a member signs a prefix and the message, but a run's signature was checked against the message alone. The
  package's own tests had a signer that left the prefix out too.
- **Fix:** 67a9949. **Test:** any that commits on a real peer and reads back, such as the checker's `TestShortRun`.

## One set of commits had two pending names

- **Seen:** in about one seed of nine, from a1ae6b8 on (promise 2). Two boats that had swapped could disagree.
- **Cause:** the name included the settled base on which the commits stood, and peers stand on different ones.
- **Fix:** 416c059; see [pending-names.md](pending-names.md). **Test:** `TestAUnionKeepsItsNameWhenTheBaseMoves`.

## One paused peer stalled every commit on its machine

- **Seen:** at 3fe6466, three fleets hung in every commit for nearly four minutes, while a peer of a fourth was paused
  (promises 14, 15). Holding the lock with `flock` showed the same.
- **Cause:** the writers' notes of one user shared one lock, which was waited for without limit.
- **Fix:** 35c906b stopped the waiting, and 6c5ae3d did away with the lock: a note is named by writer and commit, and is
  claimed by removing it. Notes had also piled up, and now go after three weeks.
- **Tests:** `TestAClaimNeverWaitsForAPausedProcess`, `TestOnlyOneFolderClaimsANote`, `TestOldNotesAreRemoved`.

## One flipped bit could keep a peer with pending commits from opening

- **Seen:** the mutant that skips the packs' fsync wouldn't start: "add the commit journal to the head: chunk is
  missing". A flipped bit in the base's root gave the same in the real product (promise 17). The checker can't see this
  itself, as it flips bits only where nothing is pending.
- **Cause:** replaying the journal read the base's root and log to tidy the head, and failed without them. Only an open
  peer can fetch them again, so the pending commits were stranded.
- **Fix:** 7959732 leaves the head untidy in that case. **Test:** `TestAPeerWithPendingCommitsStartsAlthoughItsBaseIsDamaged`.

## `log` took minutes over long links

- **Seen:** at e8d1ee7, on ten machines with round trips of 50 to 300 ms. A full `log` took from 53 s to over 180 s,
  when the checker calls it hung (promise 14). On one machine it had never shown.
- **Cause:** runs were fetched one after another, at two round trips each.
- **Fix:** 7a61f76 fetches 64 at once. **Test:** `TestALogFetchesItsRunsSideBySide`.

## A damaged peer wouldn't serve while nobody was in reach

- **Seen:** after 7959732, the mutant that skips the packs' fsync still wouldn't start. A flipped bit in the base's
  root, with the station down, gave the same in the real product (promise 17).
- **Cause:** `serve` asked for the whole status just to print the peer's id and role, and ended if that failed.
- **Fix:** 1061f9b. **Test:** `TestADamagedPeerServesWhileNobodyIsInReach`.

## A misbehaving member

Found by reading the code for what it takes on a member's word, and then attacking a fleet on loopback:
`go test ./internal/attack`. Each test there that is named below failed on the code before its fix.

| Bug | Cause | Regression test |
|---|---|---|
| A query at an honest commit or union returned forged records | A pending name covers logs and not trees, and any attending boat could say which base it stood on | `TestALieAboutARootGivesNoWrongAnswer` |
| `commit --root` moved a head, a station's too, to a forged tree | Roots with equal logs tie by hash, which a forger can grind, and any parent's base was adopted | `TestACommitOnAForgedRootDoesNotMoveAHeadThere` |
| Stations settled a root that its commits don't make | Sorted edits were picked by dot, so both of two commits with one number were applied | `TestBothChainsInARoundAreApplied`, which since [forked writers](forked-writers.md) wants both |
| After a split, no root was ever fresh again | A writer had forked across it, so neither head could be made to contain the other | `TestAForkAcrossASplitIsReconciled` |
| One swap stopped an honest boat from ever syncing, in ten ways | A call waited for every carried run and its base; a tip was matched by 8 bytes of its hash; a boat that wasn't serving couldn't be asked for a log | `TestASwapCannotPoisonABoat` |
| One stuck call held up all small calls for two minutes | It was oldest, and used up the batch's limit of edits | `TestACommitThatWaitsForEverHoldsUpNobody` |
| A call that named made-up roots held the side lane | The lane itself searched for their commits, 4 s for each | `TestRootsThatCannotBeHadHoldUpNobody` |
| A reader got a revoked boat's commits settled | That search skipped the hand-over's checks | `TestARevokedBoatsCommitsDoNotComeInThroughAReader` |
| Stuck commits outlived their calls without limit, and could take all of an inbox's slots | Nothing told them from commits that could settle | `TestStuckCommitsDoNotCrowdOutOneThatWasHandedOver` |
| 70 patches of 1 MB made a root with a leaf that no store can read, and an honest large call after it had not ended a minute later | Stations store leaves by their compressed size | `internal/settle`: `TestARecordCannotOutgrowALeaf`, since replaced by `TestAnyNumberOfConcurrentValuesSettle`. The attack itself takes two CPU-minutes under the race detector, so the test is of the limit alone |
| A builder held any amount of one record's edits in memory (seen in the code; not run to exhaustion) | They are sorted by id alone, and then read whole | `internal/settle`: `TestTheEditsOfOneRecordTakeBoundedMemory` |
| A run could be listed many times in a call, and a tree in a walk | Each was worked on again | `TestForgedCommitsAreRefused`, `TestARequestCannotNameOneTreeManyTimes` |
| A reader made a station take the others to be down | A true node that didn't fit the reader's description was blamed on its source | `TestAReaderCannotMakeAStationDistrustTheOthers` |
| Three readers hid a last copy | The first three boats to promise a chunk were the only ones asked | `TestBoatsThatPromiseEverythingDoNotHideALastCopy` |
| A builder that answered pings but never finished, or reported what is no segment, stopped every round | There was no limit on its time, and the bad report failed the round without blame | `TestAStationThatAnswersGarbageIsPassedOver` |

Changed on reading alone, with no test of the attack: ordering commits took quadratic time if their writer chose so; a
request that was too large to send marked the coordinator as down; a stuck request counted as having another boat's run in
hand; a boat could answer about runs before the stations that hold them, or say that a root was collected; a run whose
parent is no root failed every collection.

No panic was found: 4,000 mangled requests to each of 14 methods caused none. The test sends 50.

## Found by the checker's clones and twins
| Bug | Cause | Test |
|---|---|---|
| A cloned boat could never sync, and after a split its edits were lost | One of two histories was refused, or laid on the other: see [forked writers](forked-writers.md) | `TestAClonedBoatAndItsOriginalBothSync`, `TestClonesOnBothSidesOfASplitLoseNothing` |
| After a swap, a boat's head had a commit without one that it built on | The boat's base had another commit with that number, which was taken for it | `TestACommitIsCarriedWithTheBranchThatItBuildsOn` |
| `history` left out a branch, or failed | Roots from before a fork was known mean different commits by one dot | `TestAClonedBoatAndItsOriginalBothSync` |
| A boat that carried a stranded run signed with its own key could not sync | Only other members' runs were deferred | `TestABoatSyncsWhileItCarriesAStrandedRunOfItsOwn` |

## Found by the campaign on `c44600c`, and by the benchmark
| Bug | Cause | Test |
|---|---|---|
| A station's own `sync` exited 1 just after a split healed (seed 1135, one of 66) | Its head had followed one coordinator's root while the call was answered with another's, which did not contain it. Now it calls again, for a root that holds both | `TestASyncOutlivesAMoveOfTheHeadToAnotherRoot` |
| After a 60 s outage a boat sent its upload twice (16.0 MB for 9.1) | A try that found no station at all made the call forget which one had the first part. Our first fix was a guess at another cause, and missed this | `TestAHandOverResumesAtAHolderAfterAnOutage` |

## Witnesses that had forgotten
[freshness.md](freshness.md) has the rules that replaced these. All break promise 10, or its "fresh unless mostly down".

| Bug | Cause | Test |
|---|---|---|
| Two witnesses on old disks called a stale root fresh (the checker's `amnesia`) | After 4 s a witness made do with others that had not caught up either | `TestTwoWitnessesOnOldDisksCallNoStaleRootFresh` |
| With two witnesses down, a restart of a third ended freshness | It couldn't prove that its disk was its own | `TestWitnessesThatOnlyRestartedVoteWhileTwoAreDown` |
| When the witnesses became fewer, a majority might never have seen a fresh root (found by reading) | Only newcomers caught up | `TestFewerWitnessesCatchUpWithTheEarlierOnes` |
| A ballot counted although its witness had since lost its disk (found by reading) | Ballots didn't say in which life they were cast | `TestABallotFromAnEarlierLifeIsStruckOut`, which went when e36b4d6b moved the tally to `internal/station/quorum` |

## A call that could not settle never ran out of time

- **Seen:** with the shore split in halves, syncs that needed a segment on the other side ran for 90 to 110 s, until the checker killed them (promise 14).
- **Cause:** after eight seconds of waiting a boat tries another station, whose request is getting somewhere until its first round
  fails. That counted as progress, so any timeout longer than those eight seconds started again for ever.
- **Fix:** a304886. **Test:** `TestACallWhoseEpochsKeepFailingRunsOutOfTime`.

## Retries starved a large round

- **Seen:** at 31e6923, seed 218, with the shore in halves: five syncs outlasted their timeouts by 90 s (promise 14).
- **Cause,** read from the code and consistent with the logs: a first retry went ahead of the large offers, and new small calls kept
  failing. A large request that had never had its turn counted as getting somewhere, and so did the calls that needed its commits.
- **Fix:** retries and large rounds take turns. **Test:** none of its own; the checker's `halves` found it once in 19.

## A garbled answer ended a call

- **Seen:** at 31e6923, seed 210: the boat took its own failure to read a hostile station's answer for a refusal, and tried no other (promise 15).
  A swap likewise exited 2 on the other boat's garbage (promise 14).
- **Tests:** `TestACallGoesOnElsewhereAfterAGarbledAnswer`, `TestAnotherBoatsGarbageIsNotTheCallersBadInput`.

## A deferred writer wedged the boat that carried it

- **Seen:** at 151088d, seed 7003: a boat's every sync and query exited 1 for good, with "builds on commits that this root does not hold" (promise 15).
- **Cause:** a station deferred a writer's later, carried commits. The boat then took all of that writer's commits out of its head,
  though its own built on the earlier ones. Giving up a refused writer had the same flaw.
  The first fix still shrank the head for a moment where nothing built on them (promise 8), as an independent reading showed.
- **Tests:** `TestLeavingOutAWriterKeepsWhatOwnCommitsBuildOn`, `TestDeferringACarriedRunDoesNotShrinkTheHead`, since replaced by `TestAPendingCommitIsNeverDeferred`.

## A silent coordinator held a call for ever

- **Seen:** at 151088d, seed 7007: a hostile coordinator answered pings, and never a request to settle (promise 14).
- **Cause:** 1b746b2 spared the coordinator its notice a second for each request, and had the asking station say "working" by itself, without end.
- **Fix:** a notice every 8 s, and 16 s without one is a failure. **Test:** `TestARequestLeavesACoordinatorThatSaysNothing`, which went with the rounds (01955d57).

## A wiped station was still checking its share after 90 s

- **Seen:** at 5443211, seed 8040 (promise 17), with a short retention. A station with an empty disk was restarted as it refilled. It had the
  newest root, logged no failure, and said "checking its share" until the checker gave up.
- **Cause:** a refill hears of roots that the others are about to collect, or whose logs nobody has. Each fetch for one waited its full 5 s: once
  for each 32 segments of a root, and once for each 16 roots, one after the other, and only the end of the look reported or gave up anything.
  The failed run logged none of this, so which of the two it met is not known. The seed passed when it was run again with logging, but showed
  two looks held up for 10 and 15 s by such roots. The tests below, with 200 segments gone from one root and with 40 lost logs, took 37 and 18 s at 1d64da7.
- **Fix:** a look first takes what the likely holders have, asking once. It then searches once for a root's remainder, not at all for a collected
  root, and for no more roots after 16 searches have failed. Roots no longer wait for the slowest of their batch.
- **Tests:** `TestARefillSearchesOnlyOnceForARootWhoseSegmentsAreGone`, `TestARefillDoesNotSearchForTheLogsOfCollectedRoots`.

## Calls hung behind a call that was waiting for peers

- **Seen:** at 11f8728, seed 8152 (promise 14), after every copy of some data had been destroyed: a `commit` with a timeout of 2 s ran for 92 s, and a `sync` with one of 90 s for 180 s.
- **Cause:** another commit on that boat waited its 90 s for lost commits while it held the lock for writing, and no wait for a lock had a timeout.
  The `sync` queued for those 90 s, and then spent its own on a kept area. Any outage could have done the same.
- **Fix:** the locks that are held while waiting for peers are now `op.Turn`s. Whoever queues behind a holder that gets nowhere gives up by its own timeout,
  and if its turn does come, has only the rest of that. Behind a holder that is working, such as a long import, it waits as before.
- **Tests:** `TestACallBehindOneThatWaitsForPeersEndsByItsOwnTimeout`, and those of `internal/op`.
- **The loss itself** could not have been made up for: rebuilding needs every commit, and after a search of all stations and boats some were nowhere.
  The checker no longer empties stores in all three sites at once (e21481c).

## A busy holder looked like a missing copy

- **Seen:** in the code, while looking for the cause of "no peer in reach has chunk" at [250 stations](scale.md).
- **Cause:** a source that was silent for 1.5 s was left out for 8 s, which is longer than a builder waits. Each further pass searched every station
  and boat instead, and the error didn't say that a holder had failed.
- **Fix:** it is asked last, the first such pass searches nobody, and the error names the failure.
- **Tests:** `TestCustodiansThatStallOnceAreNeitherDownNorACauseToSearch`, `TestAHolderThatWasBusyIsAskedAgainBeforeTheWholeFleet`.

## A silent boat hid another boat's root

- **Seen:** in seed 8039, once: a station's `query --root` exited 3 after 5.06 s, "no peer in reach knows a root", while the
  boat that held the root was up at another station (promise 15). A reader had vanished a second before.
- **Cause:** a station gave the others 5 s to answer, and each of those gave its boats 5 s. One silent boat, whose link is given
  up only after 10 s, thus held back what the others had said until the asker had gone. `runs` had the same two waits, and
  `seek` spent all its time waiting for the silent boat and had none left to fetch. That the reader attended the boat's
  station is inferred, as it isn't logged: the wait fits, and a dead station costs only 4.5 s. Sixteen short runs of
  `--only roles,at-anchor` did not show it again before the fix.
- **Fix:** a station that asks its boats for another stops after 2.5 s, and `seek` keeps half of that for fetching.
- **Tests:** `TestASilentBoatDoesNotHideAnothersRoot`, `TestASilentBoatDoesNotHideAnothersChunks`. Both failed every time before. `runs` has none.
- **Also:** a station asked for a root only once, and so missed a boat that was between two stations just then. It now asks until its timeout,
  as a boat does: `TestAStationGoesOnLookingForARootUntilItsBoatAttends`.

## A clone's tag was withdrawn by its twin

- **Seen:** at 11f8728, seed 8124, with short retention: a boat tagged a root and synced, and at the end of the run its query of
  that root waited 130 s and exited 1, "was collected" (promise 30; the checker counts it under 15). No commit was lost.
- **Cause,** from the history and the code, not reproduced: the boat's folder was a copy of another's, so the two were one
  member. The stations keep one claim for each member, and a new one replaces it (`station/custody/claims.go`). The twin tagged another
  root 37 s later, and so withdrew the first. A peer claims again only when its own tags change, so the boat never noticed.
- **Fixed** since: claims name what they add and remove, and [a withdrawal leaves the twin time to object](bugs/copied-folder-gives-up-a-tagged-root.md).

## Found by reviewing the tests that had been changed
Each was tried against a build with the bug that it is meant to catch.

| Test | Finding | Now |
|---|---|---|
| The three byte counts that left out padding | With a limit of 64 MiB and a hundred times the ratio, the top package's tests and `portcall`'s still passed | `TestPaddingIsBoundedByTheUploadAndByALimit` catches either change. The boat that is far behind has its whole call counted again |
| `TestABrokenRefreshResumes` | It allowed 384 kB. Resuming takes 285 to 305, and starting again 347, so it passed either way | It allows 326 kB |
| `TestOfflineWorkSurvivesRestarts` | It passed over any `get` that succeeded, without looking at the record | It compares them with the station's |

`TestABrokenRefreshResumes` also hung in 2 of 200 runs on a loaded machine. The test's trap held back the station's bytes
until the boat had stored 41 chunks, and probably it had cut short the HTTP/2 frame that held them. Since 8558bd4 the trap
lets 4 KiB more pass for each second of that wait. Then 200 runs of 200 passed on a loaded machine; three took 3.6 to 8.6 s,
and the rest a second or less. The tests that use the trap were tried again on broken builds, 20 times each:

| Build | Test | Failed |
|---|---|---|
| A refresh asks again for the segments that are done | `TestABrokenRefreshResumes` | 20, with 345 to 364 kB |
| A fetch starts again | `TestABrokenQueryResumes` | 20 |
| An upload ignores what the station holds | `TestABrokenHandOverResumes` | 20 |
| The call forgets its station, as before aa42c70 | `TestAHandOverResumesAtAHolderAfterAnOutage` | 11 |

The last test missed its bug whenever the boat that had forgotten happened to reach a custodian first. Now the custodians
answer last, and no other station may be called at all. At the commit that made this change, it failed 100 times of 100 on
that build, and passed 100 of 100 on the sound one.

## Limits that were known, and timeouts that were not kept

| Seen | Cause | Test |
|---|---|---|
| A commit that took a record past 60 MiB waited for ever (promise 11) | A state had to fit in one leaf; see [crowded records](crowded-records.md) | `TestAnyNumberOfConcurrentValuesSettle` |
| A tag for a root that was already collected seemed to hold (30) | A claim had no answer but success. Each station collects in its own time, so all are now asked | `TestATagThatComesTooLateIsReported` |
| A query on a full disk exited 1 (15) | Whatever was fetched had to be stored. A read now borrows it | `TestAQueryThatMustFetchNeedsNoDisk` |
| A station's first query after its disk filled still exited 1, in 4 of 20 seeds (15) | A head of concurrent commits is listed when it is first named, and the query failed with that write. The name now waits in memory until there is room | `TestAReadOnAFullDiskNamesConcurrentCommits` |
| Once, `verify --commits` on a healed station exited 3 for commits that it had written itself (15) | Probably this, which gives the same error: while it waited 4.5 s to find other writers' runs, a collection gave up runs that it had counted as held. Runs now stay shelved during such a fetch | `TestRunsStayShelvedWhileOthersAreFetched` |
| `query --timeout 500ms` took 4.5 s to exit 3 | Probably this: to explain a failure, a station asked everyone whether the root was collected, with a limit of its own, and so waited for a dead peer's link to be given up. Plans and claims had such limits too. A command may still wait its timeout once for each step: the plan, the fetch, the explanation | `TestAPeerThatDawdlesCannotStretchAStationsTimeout` |
| `history` on a boat exited 3 once old roots were collected, and on a station it silently left edits out (15, 41) | It traced a record through old roots. It now searches the commits, or says that it stops | `TestOldRootsGoUnlessTaggedOnAnyPeer` |
| Twice, with a retention of 1 ms, a station called its own head collected | Two races. Roots' times are in whole seconds, and the allowance for that was no longer than the retention, so a root could expire as it became the head. And a read held its root only some time after it had taken it from the head. The allowance is now a second, and both hold the root from the start | `TestAReadOfTheHeadOutlastsAnyRetention`; see below |

## A commit was settled before the clone's branch that it built on
Seed 8010 of the campaign on `5443211` broke promise 7. A clone had used `commit --root` on its own branch, which starts a new
writer, and called just after its original, as a partition healed. Fresh roots held that commit without six of its ancestors, until
the branch was settled in the next round. Nothing was lost.

The coordinator's log shows the main lane applying 21 runs again to a root from the side lane, with two new ones. `choose` saw
two branches, and postponed the clone's, as it must in that lane. But it took out only that writer's runs, and planned the rest in full
for the sake of the original's. The new writer's parent was then there by number, so its claim was found void. A postponed offer now leaves
such a plan whole. `TestACommitIsPostponedWithTheBranchThatItBuildsOn` makes that choice, and failed with the void claim before.
The seed doesn't fix the timing, so that test is the evidence, and not a second run.

Inboxes deliver a writer at a time, so they can still part a commit from such a branch. Waiting for any claimed commit would
let a false claim hold up honest ones ([forked writers](forked-writers.md)). That is a [known exception](../tools/checker/PROMISES.md#known-exceptions).

With the fix, `checker run --rounds 0 --trials 2 --only clone,clone-split` passed with seeds 9101, 9102 and 9104, and **failed with 9103**
(promises 7 and 8, eight times each). That was the older exception, which is on the boat and is not fixed: during the split, the original
used `commit --root` on the other side's settled root, whose branch was shorter than that of its own base. Its pending heads then lacked three commits of the clone.

## A second review of changed tests
Every test that was changed or removed between `8dc221c` and `a0881a8` was read independently of those changes.

| Test | Finding |
|---|---|
| `TestCollectionIsSafeBesideRoundsAndQueries` | Unchanged; the second's allowance cured only one of its two failures. With 100 ms added before a head moves, it failed 1 run of 12 without the allowance and none with it. With 4 s added between resolving the head and reading it, it still failed 5 of 12, and none once reads held the head |
| `TestAChangeMovesAFewShares` | Groups did make its predecessor false. But it allowed up to twice what is moved, and now allows a tenth more. It fails if bids depend on a station's place in the roster, or without the jump hash |
| `TestVerifyAshoreFailsOverAndChecksCopies` | The old one did race with mending. The new one had lost the flipped bit, could pass without the pass over the other copies, and still raced with the scrub. With these put right, a build that ignores damage to the other copies fails 8 of 8 |
| The hostile `Cells` in `TestAStationThatAnswersGarbageIsPassedOver` | They never reach the grid: the test passes with the bounds checks removed. `TestCellsThatDoNotFitTheGridAreHarmless` did not, and was removed in f3af9148 |
| The checker's acceptance of `"truncated": true` | Any history, even an empty one, could be cut short in a run with short retention. Now only beyond the documented 250,000 edits |
| `TestACallWhoseEpochsKeepFailingRunsOutOfTime` | It failed 5 runs of 16: its bad station didn't answer `recall`, so it was taken to be down and spoiled no round. It answers now, and 30 of 30 pass |
| `TestPaddingIsBoundedByTheUploadAndByALimit` | After a stall its boat dialled again, by the roster's address and so past the delay, and rightly got no padding. The roster now has the delayed address. With the process stopped at random it failed often, and now passes 480 runs of 480 |
| `TestACircleOfReferralsIsBroken` | It failed once at `31e6923`, where a request whose stream was reset went uncounted. Since `6914897` counts those, 700 runs of 700 passed |
| The tests of twins and forks; `TestARecordCannotOutgrowALeaf` | Made false by settling both branches, and by crowded records. Their successors demand more: the exact records, and an audit |
| `TestAHandOverResumesAtAHolderAfterAnOutage`, `TestIndexDamagedWhileOpen`, the checker's `amnesia` | Stricter than before. `amnesia` had assumed that a side with no custodian of some segment could settle; the split that it gave up is now `halves` |
| `chunk`'s tests of its cache, and `FuzzEntry` | Their code is gone. `TestListsMatchAModel` and `FuzzList` cover what replaced it |
| The harnesses' ports; the checker's short run | No check has changed. The short run leaves out only faults that are new |

## `all_copies` left out commits that were not settled, and seven were lost

- **Seen:** in seed 31022, at `f704318` (promise 17). [all-copies.md](all-copies.md) has the cause, the other faults of its kind, and the tests.

## One stranded run kept a boat's other commits aboard

- **Seen:** in the code. A station failed the whole call if one of the boat's own runs built on something that could not be had.
- **Fix:** it takes and settles the others, and then fails the call, naming the commit that stays aboard. It doesn't say "handed
  over", which a boat takes to be said of all its commits. **Test:** `TestAStrandedCommitDoesNotKeepABoatsOthersAboard`.

## A collection made shipped copies look wrong

- **Seen:** "a shipped copy is wrong or incomplete", with no damage. On four real stations, collecting after twelve commits on 200,000
  records, `f704318` logged it 5 times and the fix never, in one run each. Each line also began a check of the whole disk.
- **Cause:** a collection drops chunks in the order of their hashes, so an unwanted delta may outlive its base for a moment. A read then
  fails as it does when a base is lost, and the check of shipped frames took that for damage.
- **Fix:** the check goes by the store's count of frames that failed their checksum or hash.
  **Test:** `TestShippedFramesThatAreBeingCollectedAreNotCalledWrong`.

## A query of a partly lost root never ended

- **Seen:** in seed 41008 (promise 14), on two stations with empty stores. Later queries of the same root on the same stations exited 3 in 2 s.
- **Cause:** when some nodes of a top tree could be had and others could not, a station's fetch went back to all that it had been asked for.
  Each pass brought the surviving nodes again, and each node counted as progress. A later query found them in the store, and so asked only for the lost ones.
  That fits the history, but the logs don't name the nodes. Short retention, which we suspected, plays no part in it.
- **Fix:** a pass leaves only what is still missing. **Test:** `TestAFetchOfATopTreeThatIsPartlyLostEnds`.

## A sync that was tried again and again never ended

- **Seen:** in seed 41006 (promise 14), while the old rounds failed 47 times.
- **Cause:** a station says `Working` of each try that has not failed yet. The boat stopped believing that only after two attempts had each heard `Waiting` eight
  times in a row. The rounds took back `Waiting` in several places, and the logs don't show which it was here. The intake that replaced them keeps a call's last failure,
  and with it this seed passed twice, unfixed. But the boat's fault remained, and also showed when a station failed each attempt after saying `Working`.
  A swap had the same fault: each attempt starts over, and the chunks that came again counted as progress.
- **Fix:** a sync's work may come to nothing three times. After that it has one more timeout, whatever it hears. Counting only new bytes was the other option, but settling
  has none to count, and a swap over a slow link would run out of time while it caught up with its last attempt.
- **Tests:** `TestACallThatIsTriedAgainAndAgainRunsOutOfTime` and `TestASwapThatKeepsFailingRunsOutOfTime`. Without the fix, all three cases were still going after a minute.
- **The other waits** were read for the same fault. `verify --ashore`, `retire` and the search for bases count only what is newly done. A job's wait for a late segment
  counts nothing, so its share is given to another station. `submit` stops counting at a call's first failure. A refresh repeats a segment's pages only if the link breaks each time.

## A station whose clock had gone back was not whole for minutes

- **Seen:** in seed 66000, a station still said that it was checking its share 90 s after the last fault (promise 17). Nothing was lost, and no answer was wrong.
- **Cause:** its clock had been set back ten years, so it retained about 200 roots that the others had collected. When another station joined, its share grew, and it tried to fetch that of every root.
  It searched for 5 s before it asked whether a root was still retained. And a pass blames a missing segment on only one of the roots that share it, so each pass gave up two or three.
- **How it was found:** the seed was run three times with a build that logged the repair pass's state and its goroutines. One run failed, and all three were slow.
- **First fix:** ask before searching. The seed still failed in one run of three. That fix also went by the first station to answer, so one with a fast clock could have made the others give up a root that was only late.
- **Fix:** a search is skipped if most of the other witnesses have collected the root. Once a root with a gap is given up, so are the older ones that most witnesses have collected.
- **Tests:** `TestARootThatTheOthersHaveCollectedIsGivenUpWithoutASearch` and `TestOneWitnessCannotSayThatARootIsCollected`.

## Large calls waited for a lost segment, and were told that they were moving

- **Seen:** after `total-loss`, in about one seed of eight, a `sync` outlived its timeout by over 90 s (promise 14). [The seeds](promise-checker.md#the-campaigns-that-found-the-stuck-large-lane).
- **Why the segment stays lost:** that scenario empties nearly all stores at once, and so destroys every copy of some commits too. Each replay and rebuild
  ends with "no peer in reach has commits …". Carrying on without them would drop saved edits that a boat at sea may still bring back, so such calls must fail.
- **Wrong guesses:** three fixes went to the small lane, whose failing epochs fill the log. The epoch at fault logged next to nothing, as it was only waiting.
- **How it was found:** `checker run --rounds 0 --windows 0 --only total-loss` hung in 6 of 8 runs of three minutes or less. We logged every notice that a boat got, and the sequencer's lanes each second.
  The boats that we traced heard `Working` throughout, mostly with a place in the queue, so they were in the **large** lane. Small calls are moved there when only a thorough plan can place their commits.
- **Cause:** a large epoch waits 10 s for a lost segment at each of two custodians. Then it fails, and each half waits as long, so three calls take 100 s.
  It also waits while segments are being made again, and planning a replay counted as that. The stations kept asking for replays, and each searched for the lost commits for seconds.
  No call heard of any of this until it had failed alone. A station does say `Waiting` after 45 s without a word from the sequencer, but the small lane kept that talking.
- **Fix:** the sequencer tells the stations when [the large lane is stuck](../docs/protocol.md#who-leads). And for a minute after a replay has failed, planning another is no reason to wait.
- **Other options:** failing large epochs at once after such a loss would also fail them for copies that are merely late, which is usual in a busy fleet.
  Giving their calls back would cost them their places, and start the halving over. Telling changes nothing about what is built.
- **Tests:** the scenarios `stuck`, `unstuck` and `vain-replays` of the sequencer, and `stuck` of the intake.

| `total-loss` alone, with timeouts of 2 or 4 s | Runs | With a `sync` that hung | The longest `sync` |
|---|---|---|---|
| Before | 8 | 6 | killed after 92 or 94 s |
| With the fix | 16 | none | 39 s |
| With the fix, but without giving back small calls after 20 s | 6 | none | 44 s |

So giving back small calls (f0b8f90) cured nothing here, and the checker passes without it. It stays, because it bounds another wait: halving takes about 0.4 s for each call that fails,
and a call may wait for two rounds. The checker's six stations queued up to 58 calls; about 115 would pass the 90 s. It came into play in 5 of the 16 runs.

**Left as it is:** while a segment is lost for good, a large call that doesn't need it still waits behind those that do, 20 s for each half. Its `sync` may exit 3 meanwhile, with its commits handed over.
