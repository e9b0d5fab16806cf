# A collection deleted a chunk that it could not read just then

**How it showed.** In a reading of the changes up to 3d70ca8, and then in a test. One sector gave I/O errors while `gc` rewrote its pack, and could be read again afterwards. A chunk that was to be kept was gone, and `gc` had exited 0.
If it was of a pending commit, no other peer had it.

**Cause.** Since [a bad sector no longer stops the opening](lost-commit-is-not-reported.md), one that fails nine reads in a row counts as zeros. A rewrite took that for damage too, moved the rest and removed the pack. At d609c87 it failed instead.

**Fix.** A rewrite that has met such a sector removes the pack only if the index no longer refers to it. The same goes for the scrub's rewrites.

**Test.** `TestACollectionKeepsAPackWhileALiveChunkInItCannotBeRead` in `internal/chunk`.

**Cost.** That pack, of up to 64 MiB, stays until the chunk is read, fetched again or no longer wanted. Each rewrite of it goes through the whole index.

## Attempts to break it
- **The sector already failed when the store was opened.** A boat's latest commits are often after the last checkpoint, so the replay passed over that chunk, and the index never referred to it.
  `gc` then removed the pack, and even without that the chunk was never looked for again. A replay now notes such places in a file beside the pack (`chunk/hidden.go`), and the pack stays.
  Each collection and scrub tries them again, so `repair` does before it gives up a commit. Test: `TestAChunkThatABadSectorHidFromTheOpeningIsFoundOnceItCanBeRead`.
  **Cost:** nobody knows what such a place holds, so if the sector never comes back, its pack stays until that file is deleted. The log says so. Folder 3 has that file. If a full disk can't take it, the note lasts only as long as the process.
- With a sector that never came back, twelve collections and scrubs in a row each ended, freed the other packs, and left the store at the same size. Each wrote all the metadata again.

A random model found [chunks that were not looked for again](chunks-behind-a-bad-sector-are-not-found-again.md), and bursts of errors made a collection [drop all under a node that it could not read](a-moment-of-read-errors-drops-kept-data.md).
