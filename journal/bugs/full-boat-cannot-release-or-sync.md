# A full boat could neither make room nor hand over

Covers `full-boat-cannot-release-or-sync`.

**How it showed.** With less than the reserve free, `release` and `sync` exited 1.

**Cause.** `release` stores its pins as chunks, and a sync first seals the journal into chunks. No chunk could use the reserve.

**Fix.** Those chunks may (`Store.PutInReserve`). Sealing only moves what the journal has taken from the reserve already.
A full boat hands its commits over, but needs room before it can move to the new root: `release` and `gc` make that.

**Test.** `TestABoatWithAFullDiskReleasesCollectsAndHandsOver` in `internal/atlas`.

**Cost.** Pins and runs' own chunks are no longer compressed. They are few, and small.

## Attempts to break it
A boat on a 64 MB tmpfs was filled with its own commits, and then pushed into the reserve. It was stuck in two ways, and a test found a third.

- `sync` could not store the new root's log. It tried again until the timeout, exited 3, and never moved the head or began a second call.
  The root and its log now use the reserve. With a kept area that can't be refreshed, `sync` exits 1 once all has settled; after `release` it works.
  `TestAFullBoatHandsOverInSeveralCallsAndMovesOn` shows that.
- `gc` and `release` sorted all pending edits in the scratch folder, which had no room either. On a full disk they now go through
  the edits unsorted, and may pin a few records too many. `TestAFullBoatReleasesAndCollectsWithoutSortingItsEdits` in `internal/atlas` shows that.
- They also sorted the ids of the kept areas, to find the records under pending patches. With more than fit in memory, `release` failed.
  On a full disk, each lookup now searches those areas instead, which is slower. `TestAFullBoatReleasesAnAreaWhoseIDsOutgrowMemory` in `internal/atlas` shows that.
