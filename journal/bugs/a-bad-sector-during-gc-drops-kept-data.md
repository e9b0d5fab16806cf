# A collection dropped all under a sector that stayed bad while it ran

**How it showed.** A boat at sea ran `gc` while one place of a pack gave I/O errors, and the rest of the disk answered. It succeeded. Once that place could be read again, the kept area could not (promise 75).

**Causes.**
- A node that can't be read counts as missing, and marking passes over all under it. [The earlier fix](a-moment-of-read-errors-drops-kept-data.md) stops a collection only if the whole disk is away.
- On a real disk it would hardly see that either. It reads the ends of a few packs, and the kernel's cache mostly has those.
- The list of where the kept records are is cached. One that was made without a chunk outlived the error, and a later collection went by it.

**Fix.** A collection whose marking meets an I/O error drops nothing, and says to run `repair`. It notes the time (`upkeep/misread`), and goes on without the chunk after a day of that, or if the disk is full.
On Linux the probe reads with `O_DIRECT`. The cached list is made again when a chunk turns out to be readable after all.

**Tests.** `TestASectorThatIsBadThroughoutACollectionCostsNothingOnceItIsRead` in `internal/atlas`, and `TestTheCacheDoesNotPassForADiskThatAnswers` in `internal/chunk`.

**Cost.** With a sector that is gone for good, `gc` exits 1 until the chunk has been fetched again, for up to a day. Wrong bytes don't make it wait.
The note needs no step in an upgrade, and an older build would pass over it.

## Attempts to break it
A real boat with two pending imports ran `gc` 42 times, with bursts of 7 to 400 failed reads at different points. The next `gc` always worked, and all records were there.
A full disk and a clock that went back end the wait, and a collection without errors starts it anew (`TestACollectionWaitsForNoReadErrorOnAFullDiskOrAClockThatWentBack`).
The day counts from the first error, and only a collection without one ends it. So two passing errors, in two collections in a row that are over a day apart, count as one that lasts.

## After the day, and after a new index
**How it showed.** A sector that came back after over a day had still cost what was under it. And if the index was rebuilt while the sector was bad, the node was unknown to it, so marking met no error, and all under it went at once.

**Fix.** Nobody can tell what lies under the node, but all of that was aboard before. So a boat's collection that meets a read error, or a [hidden part](collection-drops-an-unreadable-chunk.md) of a pack,
spares every chunk that the store had when the first such collection ran. `store/spared` has that time and the newest pack's number. Later chunks are collected as usual, so the cache stays bounded. The first collection that reads all removes the file.

**Tests.** `TestASectorThatComesBackAfterADayHasCostNothing` in `internal/atlas`, which was a known bug's test and has the same checks, and `TestAWaryCollectionSparesWhatANodeOnABadSectorMayReferTo` in `internal/chunk`. Both fail without the fix.

**Cost.** While such a sector stays bad, a boat keeps the cache and garbage that it had then, beside its usual cache, and each collection warns of that. It ends with a full disk, or at the first collection after `repair` in port or the release of that area.
If there is an `.unread` file, that must be deleted too. `repair` leaves it on purpose: nobody can tell what the hidden part holds, and it may be the only copy of a commit. That costs only room.
Older builds ignore the file.

Chunks that are moved [needed another fix](a-kill-after-a-wary-collection-drops-kept-data.md), and so did [a second sector and a full disk](gc-drops-kept-data-under-later-bad-sectors.md).
