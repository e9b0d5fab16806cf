# One flipped bit lost a pending commit, and stranded the others

Covers `one-bit-strands-all-pending-commits`.

**How it showed.** After one flipped bit in an import's block, every query and `sync` exited 3, for good. One in `identity` stopped every command.

**Cause.** A sealed commit has one copy until it is handed over. The store could tell which bit had flipped, but used that only to tell decay from a torn write.

**Fix.** A read, a replay and the rewriting of a pack flip the bit back, and the chunk's hash proves the result. A read also writes a new copy.
`identity`, `atlas.key` and a roster of up to 16 KiB are mended as they are read, by trying each bit against the file's hash.
For worse damage, see [lost-commit-is-not-reported](lost-commit-is-not-reported.md).

**Tests.** `TestAFlippedBitInAChunkIsMended` in `internal/chunk`, and `TestAFlippedBitInAnIdentityIsMended` in `internal/member`.
Tests that need a chunk to be lost now flip two bits of it.

**Cost.** None without damage.

## Attempts to break it
A folder of `d609c87` with flipped bits in an import's block, which that build could not read, was read and synced after the upgrade.

As one flipped bit is now mended in place, the checker's `flipped-bits` and `window-damaged` no longer made a peer fetch a chunk again. They now flip two bits at odd offsets, and draw the same random numbers as before.

## Replaced by replay
A boat has a spare file of every pending run, so worse damage to one copy costs nothing: see [replay](../replay.md).
