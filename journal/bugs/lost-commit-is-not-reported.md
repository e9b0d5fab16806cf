# A pending commit was lost in silence, or took the others with it

Covers `lost-commit-is-not-reported`, and what is left of `one-bit-strands-all-pending-commits` when the damage is more than a bit.

**How it showed.** After a bad sector at the end of a pack, or a deleted pack, a confirmed commit was gone, and `sync` said that all was settled.
If only the commit's block was lost, no pending commit could be read or handed over again.

**Cause.** Both copies of the head, and the mark that confirms them, lay in one sector, so their loss passed for a torn write. Nothing listed the packs.
A loss that was noticed was only a counter in memory. And later commits name the lost one by its hash.

**Fix.**
- The two copies of a saved batch lie in different sectors.
- Small commits that a boat seals into one block get a spare copy in other sectors, until they settle.
- A sector that keeps giving I/O errors, while others can be read, counts as zeros, and no longer stops the opening.
- `store/receipt` lists each pack, with the last batch that an fsync has covered. A pack that is gone, or ends before that, is a loss.
- Losses go to `store/LOST`. `status`, `sync` and `repair` repeat them until that file is deleted.
- `status` and a failed `sync` say when damage holds up the commits aboard. `repair` then fetches the lost ones or gives them up. It commits this peer's later ones
  again, on their own parents less what is lost, and has the import log forget the lost rows. Other members' later commits are left to their authors.
  This waits for `repair`, as it changes roots, and a peer that is out of reach may still have the commit.
  A commit that the boat has sent to anyone is given up only once every station has said that it lacks it: if it settled, the copies of the later ones would bring back replaced values.

**Tests.** `TestALossIsReportedUntilItIsDismissed`, `TestASavedBatchOutlivesAnySector` and `TestReadErrorsWhileOpeningLoseNothing` in `internal/chunk`,
`TestSmallCommitsThatWereSealedTogetherOutliveAnySector` and `TestALostCommitThatWasSentIsNotGivenUpAtSea` in `internal/atlas`, and `TestALostPendingCommitCostsOnlyItself`.

**Cost.** Up to 4 KiB for each large commit, seal, keep, tag or move of the head. One small write after each fsync of metadata, and one more fsync when a pack is removed.
Sealed small commits take twice their room on a boat until they settle. `status` reads each pending run's own chunk. Folder 2 has a new kind of record, two new files, and the notes `spare/` and `sent/`. A boat's sync may end with one more fsync. Socket 4 has `Lost` in the results of a sync and a repair.

A large commit has one copy, so a lost sector takes it, and that is reported. A patch of a record that only the lost commit had put then leaves a record
with just the patched fields, as the others were in that commit.

## A commit that was given up turns up
**How it showed.** Another boat had been given the lost commit, and handed it over. It was concurrent with the copies of the later ones, so a record that they had deleted came back,
and a value that they had replaced was a conflict. If that boat had the later ones' originals too, those did the same to all that was done since `repair`.

**Fix.** Each copy has a note of its original, and of what that had seen and it has not (`atlas/reconcile.go`). When a sync or a swap brings any of those into the head, one more commit
replaces the values that the originals would have replaced. A value that is there twice, from a copy and its original, goes if either has been replaced. A field that would be a conflict anyway is left alone.

**Tests.** `TestADeletedRecordStaysDeletedIfACommitThatWasGivenUpTurnsUp`, and in `internal/atlas` `TestACommitThatWasGivenUpBringsNothingBackOnceItsBoatHasCalled` and
`TestARepairLeavesNoTraceOnceTheLostCommitHasTurnedUp`. The last compares random voyages with the same ones without damage, and was run once with 3,000.

**Cost.** Folder 3 has the notes `copied/`, which each sync and swap then reads. The sync that finds such a commit reads the copies' records, and may make a second call.

**Open.** The record is back, as a conflict, from when the lost commit settles until the repaired boat next syncs. `TestKnownBugACommitThatWasGivenUpSettlesByWayOfAnotherBoat` shows it.
Promises 5 and 11 leave no way round that. Only a commit that names the lost one as its past can replace its values, and no root takes such a commit without the lost one.
So the copies can't be such commits, or they never settle if the other boat doesn't call; and a root that has just them and the lost one has the record.
- Leaving the later commits' originals ashore, to settle with the lost one, was tried. They are concurrent with all that was done since `repair`, so other records came back instead.
- Not giving up a commit that was sent was tried. If the other boat never calls, no later commit ever settles, which loses more.
- Leaving the mending commit itself ashore at each call, to settle with the lost one, was weighed and not built. It needs the lost commit's edits, which are gone, or must write every record of the copies again. That is concurrent with whatever others write to them later, so it fails as the first does.

The commit that mends it is an ordinary one, so it is concurrent with what other boats write to those records meanwhile. It has the time of the earliest value that it writes again, which `log` shows. It passes over crowded records.
What was written after `repair` has not seen the lost commit, and rightly conflicts with it.

## A patch of a record that the lost commit had put
**How it showed.** Such a patch needs the base's state of its record. If that was not aboard, every query exited 3 until the boat was in port.

**Fix.** `repair` tries to fetch that state. If it can't, it splits the copies: the edits of those records go into commits that are carried, and the rest into the head.
The carried ones travel in swaps, and settle at the next sync. If the record has been put again meanwhile, the commit described above lets that win.

Writing the patched fields as a put or an import was tried, but the shore's record of that id then showed only those fields.
Nor can a query pass over the record: the base may have a tombstone with a place in the kept area, which the patch brings back.

**Test.** `TestAPatchOfALostRecordLeavesTheKeptAreaReadable` in `internal/atlas`.

**Cost.** Until that sync, those patches are not in the head, so queries don't show them, and `pending` lists them without their records. `status` counts them as carried, and names their records among the losses. `log` shows a split commit as two.

## Attempts to break it
- 1,500 random voyages of three boats, with swaps, imports, restarts, commits on older roots and port calls, each lost one run or its blocks. All the boat's other commits
  could be read and settled. `TestAnyOneLostRunLeavesTheOthersToSettle` runs a part of them. Another 1,500, run once, also had forked writers, carried runs and heads with two bases.
- The tests of crashes in `internal/atlas` now also check that no loss is reported after a power cut. Nor was one for 30 copies of a small folder whose peer was writing, though only a stopped one may be copied.
- **`repair` gave up a commit that only a station which was down had,** as soon as any other station answered. A station asked nobody. Now every station must answer that it lacks the commit,
  or `repair` exits 3. So one that is down holds that up until it is back or retired. Test: `TestACommitThatWasHandedOverIsNotGivenUpWhileItsStationIsDown`.
- **At sea it gave up another boat's commit,** though ours built on it, and it was sure to settle. A record that we had deleted would then come back. That now waits for the stations too.
  Test: `TestAnotherBoatsCommitIsNotGivenUpAtSeaIfOursBuildOnIt`.
- **An import that was committed again kept its old writer in the import log.** A corrected row then conflicted with its own first import. The log now gets the new writer.
  Test: `TestAnImportThatWasCommittedAgainIsStillKnownToTheLog`.
- **A copy that corrected another copied import conflicted with it,** as it listed only that import's old writer. It now lists the new one too. Test: `TestACorrectionThatWasCommittedAgainStillReplacesItsImport`.
- **A second repair stranded the patches that the first had left to be carried,** and its copies forgot what the first had given up. Both are now handed on. Test: `TestASecondRepairKeepsWhatTheFirstHadLeftForLater`.
- **The commit that mends went by numbers alone.** A clone of the boat's writer gives those to other commits. If one of them settled, a field that nobody had replaced was unset, and the clone's
  own values went without a conflict. An awaited commit now counts only if its hash, or a later one's, is proved to be in the head, and it lies before any fork. If only part of a run turns up, or of another member's commits, or of runs that the shelf had lost, its values stay as conflicts until the rest does.
  Tests: `TestACloneOfAWriterDoesNotPassForTheCommitsThatWereGivenUp` and `TestTheFirstOfTwoLostRunsBringsNothingBack`.
- **That commit hid a correction.** It had the time of the sync, so a value that it wrote again was shown in place of one that a boat at sea had written over it. It now has that value's own time, or an earlier one.
  The two are still listed as a conflict. Test: `TestAValueThatIsWrittenAgainDoesNotHideItsCorrection`.
- **`pending` left out a patch that was being carried,** once a swap had brought another boat's put of its record. Only this member's own later edit now does that. Test: `TestAnotherBoatsEditDoesNotHideAPatchThatIsLeftToBeCarried`.
  With two stations and real sockets, such a patch outlived a restart and `gc`, was counted by `status`, and settled after `sync --no-wait` without another call.
- 9,000 random voyages of three boats had puts, patches, deletes, imports, swaps, port calls, restarts, several losses and repairs on any boat, patches left to be carried, and crashes between that commit and its notes.
  Every edit that was not lost settled, and no value went that no edit had both seen and replaced. A boat counts as having seen its own edits that were committed again. `TestNoRepairDestroysAValueThatNobodyHasReplaced` runs a part of them.
- `TestNoLostFileOrSectorOfAStoreGoesUnreported` deletes each file of a boat's store, and zeroes each sector, before and after a collection. The head, shelf, tags, kept queries and import log were the same, or a loss was reported.
- Read errors that pass [made `repair` give up intact commits](repair-gives-up-an-intact-commit.md), and a collection [put a run beside its spare](a-collection-puts-both-copies-in-one-sector.md).

A further random test lost runs again and again, among imports, reverts, swaps, merges and a clone of the writer, with values that are unique. In about 12,000 seasons, some 370 commits mended what had come back.
A value that no command had seen was gone in 7. Each was the boat's own, from a commit that it had been told was lost, in a record that it then deleted.

## Replaced by replay
Repair and rescue [copy commits one for one](../replay.md), so the mechanisms above are gone: nothing is set aside, reconciled or listed by sides. That page lists the tests.
A commit that has left is given up only with `--give-up`: see [the limits of recovery](../limits-of-recovery.md).
