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

**What remains.** A large commit has one copy, so a lost sector takes it. A patch of a record that only the lost commit had put leaves a record
with just the patched fields. Two things are open:

- If a commit that was given up settles after all, by way of another boat, it is concurrent with the copies of the later ones. A record that they deleted comes back,
  and a value that they replaced is a conflict. A copy can't name the lost commit as its past, as nothing could then settle it, and the other boat may never call.
  `TestKnownBugACommitThatWasGivenUpSettlesByWayOfAnotherBoat` shows it. The record is listed by `conflicts`, so it can be deleted again. Two fixes were tried:
  - Letting the later commits' originals settle with the lost one. That record then stays deleted, but the originals are concurrent with all that was done since `repair`:
    a record that one of them put, and that was deleted after `repair`, came back instead.
  - Not giving up a commit that was sent, if later ones build on it. Nothing comes back, but if the other boat never calls, no later commit ever settles, which loses more.
- A patch of a record that the lost commit had put now needs the base's state of that record. If that is not aboard, queries exit 3 until the boat is in port,
  as their answer can't be known. `TestKnownBugAPatchOfALostRecordStopsReadsAtSea` shows it.
  `repair` names those records among its losses, and reads work again once they are put (`TestRepairNamesTheRecordsThatMustBePutAgainForReadsAtSea`).
  Writing the patched fields as a put or an import, as `repair` could, was tried. The kept area could be read, but the shore's record of that id then showed only those fields.
  What the lost commit did is not known, and the same damage may have taken the leaf under an ordinary patch, so that would trade a wait for lost fields.
  Nor can a query pass over the record: the base may have a tombstone with a place in the kept area, which the patch brings back.

## Attempts to break it
- 1,500 random voyages of three boats, with swaps, imports, restarts, commits on older roots and port calls, each lost one run or its blocks. All the boat's other commits
  could be read and settled. `TestAnyOneLostRunLeavesTheOthersToSettle` runs a part of them. Another 1,500, run once, also had forked writers, carried runs and heads with two bases.
- The tests of crashes in `internal/atlas` now also check that no loss is reported after a power cut. Nor was one for 30 copies of a small folder whose peer was writing, though only a stopped one may be copied.
- **`repair` gave up a commit that only a station which was down had,** as soon as any other station answered. A station asked nobody. Now every station must answer that it lacks the commit,
  or `repair` exits 3. So one that is down holds that up until it is back or retired. Test: `TestACommitThatWasHandedOverIsNotGivenUpWhileItsStationIsDown`.
- **At sea it gave up another boat's commit,** though ours built on it, and it was sure to settle. A record that we had deleted would then come back. That now waits for the stations too.
  Test: `TestAnotherBoatsCommitIsNotGivenUpAtSeaIfOursBuildOnIt`.
- **An import that was committed again kept its old writer in the import log.** A corrected row then conflicted with its own first import. The log now gets the new writer.
  Test: `TestAnImportThatWasCommittedAgainIsStillKnownToTheLog`. The copies' own edits are not rewritten, so where one corrects an import that was copied from another writer, that is still a conflict.
