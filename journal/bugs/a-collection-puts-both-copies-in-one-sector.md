# After a collection, one sector could take a boat's head, or many commits

**How it showed.** A boat at sea made 18 commits, and each sector of its packs was zeroed in turn. That cost at most one commit. After `gc`, one sector took seven.
In a store with few notes it took them all: the head, the tags and the kept queries. Both losses were reported.

**Cause.** A saved batch has its two copies in different sectors, and so have a sealed run and its spare. A rewrite of their pack put them side by side.
The index should be a third copy of the notes. But they are the last thing that a collection writes, so their sector is the one that the checkpoint's fingerprint covers, and the index was discarded.

**Fix.** A rewrite keeps the copies of its batches apart, and ends a sector wherever one ended after a chunk that it moves.

**Test.** `TestWhatWasKeptApartOutlivesAnySectorAfterACollection` in `internal/chunk`.

**Cost.** Up to 4 KiB for each 64 KiB of notes that are rewritten, and for each spare. Gaps count as unused, so a pack that is a third gaps is rewritten by each collection until its commits settle. No format changes.

## Attempts to break it
The same voyage with real processes: after `gc`, and after further commits, no sector cost more than one large commit. If the sector has the base root's own chunk, reads wait for a station, as they do without a collection.

Four more voyages, with imports, patches and a tag, had 8 KiB of noise written at each sector, or their pack cut off there. That can take both copies. Every loss was reported, and `repair` and `sync` then succeeded in port.

A pack that is [emptied from its end](a-pack-from-a-larger-disk-cannot-be-collected.md#attempts-to-break-it) could still put a chunk beside its spare. That is mended.
