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
  A commit that the boat has sent to anyone is given up only in port: if it settled, the copies of the later ones would bring back replaced values.

**Tests.** `TestALossIsReportedUntilItIsDismissed`, `TestASavedBatchOutlivesAnySector` and `TestReadErrorsWhileOpeningLoseNothing` in `internal/chunk`,
`TestSmallCommitsThatWereSealedTogetherOutliveAnySector` and `TestALostCommitThatWasSentIsNotGivenUpAtSea` in `internal/atlas`, and `TestALostPendingCommitCostsOnlyItself`.

**Cost.** Up to 4 KiB for each large commit, seal, keep, tag or move of the head. One small write after each fsync of metadata, and one more fsync when a pack is removed.
Sealed small commits take twice their room on a boat until they settle. `status` reads each pending run's own chunk. Folder 2 has a new kind of record, two new files, and the notes `spare/` and `sent/`. A boat's sync may end with one more fsync. Socket 4 has `Lost` in the results of a sync and a repair.

**What remains.** A large commit has one copy, so a lost sector takes it. A patch of a record that only the lost commit had put finds no record.
If a commit that was given up settles after all, by way of another boat, the later edits settle twice, and may show as conflicts.
