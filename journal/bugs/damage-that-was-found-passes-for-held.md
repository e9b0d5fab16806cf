# `repair` said `whole`, and left chunks that it had found damaged

Two more ways for a chunk that was found wrong to count as held, after [that of a sound delta](a-sound-delta-revives-a-wrong-base.md). Promises 48 and 58.

## A damaged delta on a damaged base
**How it showed.** Half of a station's records were spoilt, with bad checksums, as bad sectors would. `repair` said `whole`, and all stations said `all_copies`.
But `verify --all-copies` failed, and 81 more records were then found damaged. They would have counted as good copies until a read or the next day's scrub.

**Cause.** The scrub reported such a delta, but only its base was marked. Once the base was mended, the delta counted as held, and the good copy that arrived for it was dropped.

**Fix.** The scrub marks the delta too. It is read when it is next asked for, and is held again if it is right. A read in vain is now remembered for the whole chain, so that a sound delta comes back with its base.

**Test.** `TestMendingABaseMendsOnlyItsSoundDeltas` in `internal/chunk`. With real processes, `verify --all-copies` then passed, and no more were found.

**Cost.** One read of each delta whose base was damaged.

## A crash, or a new index, before the chunk is mended
**How it showed.** In a test. A boat at sea can't mend what it finds, so there is time for either.

**Cause.** The mark was only in the index, which is saved now and then, and is rebuilt without checking hashes. The scrub had noted its place, and went on from there.

**Fix.** A scrub lists what it finds in `store/damaged`. Opening the store, a rebuild and each part of a scrub read those that have no mark, and drop those that are sound or gone.

**Test.** `TestWhatAScrubHasFoundStaysFound` in `internal/chunk`.

**Cost.** One `stat` at each opening. While there is damage, a file of 16 bytes for each chunk, which older builds ignore.

**Limits.** The list has at most 16,384 chunks, and a full disk may not take it. What only a read has found is listed when the scrub gets there. A mark that is lost before then is made again by the next read or scrub, as for damage that nobody has met.

## Attempts to break it
**Nothing broke** in 5,000 random runs on a chain of five chunks, with a wrong base or a wrong first delta. Up to five steps came before the mending, and up to five after it:
scrubs, collections that kept only the last delta, restarts, crashes, lost and rebuilt indexes, and read errors in all packs during a scrub, a collection or an opening.
Others filled `damaged` with sound keys, zeros and noise, or failed its reads, writes, renames and removal. The store always opened unless its packs were unreadable, and every sound delta came back.
In 1,557 of the collections a pack was rewritten while that delta was marked.

A collection moved marked chunks, but [allowed no room for them](a-collection-needs-room-for-marked-chunks.md). That is mended.
