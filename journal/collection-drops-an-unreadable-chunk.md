# A collection deleted a chunk that it could not read just then

**How it showed.** In a reading of the changes up to 3d70ca8, and then in a test. One sector gave I/O errors while `gc` rewrote its pack, and could be read again afterwards. A chunk that was to be kept was gone, and `gc` had exited 0.
If it was of a pending commit, no other peer had it.

**Cause.** Since [a bad sector no longer stops the opening](lost-commit-is-not-reported.md), one that fails nine reads in a row counts as zeros. A rewrite took that for damage too, moved the rest and removed the pack. At d609c87 it failed instead.

**Fix.** A rewrite that has met such a sector removes the pack only if the index no longer refers to it. The same goes for the scrub's rewrites.

**Test.** `TestACollectionKeepsAPackWhileALiveChunkInItCannotBeRead` in `internal/chunk`.

**Cost.** That pack, of up to 64 MiB, stays until the chunk is read, fetched again or no longer wanted. Each rewrite of it goes through the whole index.
