# At sea, a neighbour's patch on a newer root can't be read

**Found by** a test of the fixes to reads at sea.

**How it showed.** A neighbour left port later, and keeps a species or a box. A query of that area at the root of its patch exits 3, though [that of its put can be read](neighbours-commit-root-is-unreadable.md).

**Cause.** Not traced. The reader probably wants the patched record's leaf by id, and the neighbour has only index leaves: it works if the neighbour also keeps that range of ids.

**Open.** No fix was built. `Reader.find` knows only this peer's own places of a record, so the neighbour would have to be asked
for its places, which are only hints and need no trust. That takes a new message, and a wait that a read in port must not pay.

**Test.** `TestKnownBugANeighboursPatchOnANewerRootCannotBeReadAtSea`.
