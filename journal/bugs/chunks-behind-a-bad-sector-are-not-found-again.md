# Chunks that could be read again were lost all the same

A random model of the store found these. It put, saved, collected, scrubbed, restarted, crashed and rebuilt the index, while writes and fsyncs failed or one sector gave errors for a while.
It then asked for every chunk, note and journal entry that had been confirmed. With the bad sector, 28 of 1,000 runs lost a chunk without a word. No other peer has a pending commit's.

| Cause | Fix | Test, in `internal/chunk` |
|---|---|---|
| A collection had moved the chunk, and the process ended before the next checkpoint. The index still named the old pack, so the search of [hidden parts](collection-drops-an-unreadable-chunk.md) took the chunk for known | A row whose pack is gone counts as none | `TestAChunkThatWasMovedIntoABadSectorIsFoundOnceItCanBeRead` |
| The bad sector was a pack's last, which has the mark. What ended there passed for a torn write, and the next collection removed it | That end is noted as hidden too | `TestAChunkInABadLastSectorIsFoundOnceItCanBeRead` |
| If an open store's rebuild met that, it went on writing at the shortened end, over confirmed records | It goes on in a new pack, as an opening does | The same |
| A rebuild brings back dropped chunks, so putting one again writes nothing. The removal of the old index was not synced, and a power cut brought it back, without that chunk | The next fsync also syncs the folder | `TestAnIndexThatWasDiscardedStaysAwayAfterAPowerCut` |

**Cost.** A pack whose last sector stays bad is kept, with a warning, until its `.unread` file is deleted. A process that writes to a store with no index yet syncs the folder once. No format changes.

## Attempts to break it
The model was run again after the fixes, 3,000 times with bad sectors and 4,000 with failing writes and power cuts, each of 120 steps. It lost no chunk or note, and no journal entry before a `Reset`.
Once, after a `Reset` had failed and the power was cut during the next, the mirror brought back the first of the old entries. A peer resets only entries that it has sealed, so nothing is lost by that.

The test of a bad last sector was seen to fail without the hidden end, and without the new pack after a rebuild. [A rebuild during a rewrite](a-rebuild-during-a-rewrite-loses-a-chunk.md) still lost a chunk.
