# A kill after a wary collection let the next one drop kept data

**How it showed.** With [a bad sector](a-bad-sector-during-gc-drops-kept-data.md) over a node, a boat's `gc` spared all and rewrote the pack. After `kill -9`, the next `gc` dropped the kept area.
Found by a tester of the fixes to the store.

**Cause.** A chunk is spared for its pack or its time. The rewrite gave it a newer pack, and the replay a newer time.

**Fix.** A wary collection rewrites none of the packs that it spares. If anything else moves a chunk out of one, as a scrub may, it first removes `store/spared`, so that the next collection spares all that it finds.

**Test.** `TestWhatAWaryCollectionSparesOutlivesARewriteAndAReplay` in `internal/chunk`.

**Cost.** Old notes in those packs stay until the sector is read, or the disk is full.
