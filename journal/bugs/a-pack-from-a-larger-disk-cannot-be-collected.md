# A full disk could not collect a pack from a larger one

A test of a full station met this until f24534b moved that station to its small disk from the start.

**How it showed.** A folder is moved to a disk of under 2 GiB, which then fills, or another program uses up the reserve. `gc` rewrites the packs that fit, and then fails, saying how much room the next one needs.
Nothing is lost, reads go on, and 80 MiB of free space is enough to end it.

**Cause.** A pack is removed only once all its live chunks are durable elsewhere. Packs are kept to half the reserve of the disk that writes them, and can be 64 MiB.

**Fix.** Any collection that has the room now splits the packs that are over twice this disk's size for one, even if all in them is live. So a disk that fills after that can collect.
The test is `TestAPackFromALargerDiskIsSplitWhileThereIsRoom` in `internal/chunk`. It costs one rewrite of those packs, on a disk of under 2 GiB.

**A disk that is full before its first collection** now empties such a pack from its end (`shorten.go`). Each step moves what is current in a piece of about a quarter of the free room,
syncs that, and truncates the pack. The index is saved first, as it must not take a chunk that was cut off for held. It happens only where the collection used to fail, so it also serves a reserve that is partly used up.

**Tests.** `TestAFullDiskCollectsAPackFromALargerOne` was the known bug's test. Its disk can now truncate, and it also checks the bytes freed and the chunks kept.
`TestAPowerCutWhileAPackIsShortenedLosesNothing` cuts the power at each step, and opens the store with its index and without.
`TestAChunkThatWasMovedOffAnEndIntoABadSectorIsFoundOnceItCanBeRead` adds a bad sector.

**Cost.** Four fsyncs, a gap and the piece's notes for each step. A cut takes the marks that covered the rest of the pack, and a new one follows at once. If the process ends between the two, the index is lost before the next collection,
and that rest is damaged too, the damage passes for a torn write. A damaged pack is not shortened, nor one with a record that the free room can't hold.

## Attempts to break it
A station's 19 MB pack was collected on a tmpfs with 3 MB free. Its records were the same, and it verified, also after its index was deleted.
The [random model](chunks-behind-a-bad-sector-are-not-found-again.md) was run with 140 KiB free during each collection, 600 times with failing writes and power cuts and 600 with bad sectors.

A second attempt broke it twice, and both are mended. It also found [an older loss in the rewriting of a pack](a-rebuild-during-a-rewrite-loses-a-chunk.md).
- A cut took the pack's only marks. With the index gone, one bad sector in the rest then cost all chunks and notes after it, and no loss was reported. The pack now gets a new mark, and is back on the receipt.
  No cut parts the two copies of a batch. Test: `TestDamageToAShortenedPackDoesNotPassForATornWrite`.
- A cut between a chunk and its spare put them in one sector. Each piece now ends a sector. Test: `TestACutBetweenAChunkAndItsSpareKeepsThemApart`.
- No test had the guard against a rebuild, or cut a real file. `TestAChunkThatIsPutAfterARebuildIsNotCutOff` and `TestAPackOnARealDiskIsCutAndProbed` do.

Some 1,000 collections ran on tmpfs and ext4 with 0.3 to 2 MiB free, of packs with deltas, notes and deletions. Most had two readers beside them, and a writer that put dropped chunks again, saved notes and now and then rebuilt the index.
All was there afterwards, after a restart, and without the index. All 150 that ran alone succeeded. A rebuild makes that collection fail, and so can a writer that uses up the last room.
In 182 power cuts on ext4, made by copying its device during a collection or just after a cut, nothing was lost or reported.
A real `gc` on a tmpfs with 2.5 MiB free was killed 343 times, 190 of them with its pack partly cut. The next `gc` always succeeded, and the folder had its records and verified without its index.

A third attempt found that a cut also took the chunks from a backup that shared the pack by a hard link, as tools that save room make. A pack that is a link is no longer cut, so that collection fails for want of room, as it used to.
The test is `TestAPackThatABackupSharesIsNotCut`. On Windows only symbolic links are seen.
