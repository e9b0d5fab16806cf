# A collection allowed no room for chunks that were marked as damaged

**How it showed.** In a test, 2 MiB of chunks were marked, as a read error that passes would leave them, and the disk had 1 MiB free. The collection took their pack for empty, began to copy them, and filled the disk.
The next one then had no room even for its checkpoint, and failed too. Nothing was lost. With room, every collection rewrote that pack, and freed nothing.
Found by a tester of [the fix that marks them](damage-that-was-found-passes-for-held.md#attempts-to-break-it).

**Cause.** A rewrite moves a marked chunk whose record is intact, as the mark may be wrong. The count of what stays in a pack left all marked chunks out.

**Fix.** The collection reads their records, and counts those that are intact. To count all would keep a full disk from freeing a pack whose records are really gone.

**Tests.** `TestACollectionFindsRoomForTheMarkedChunksThatItMoves` in `internal/chunk`, which failed first, and `TestACollectionNeedsNoRoomForRecordsThatAreGone` for the other side.

**Cost.** One read of each marked chunk that stays, in each collection. No format changes.
