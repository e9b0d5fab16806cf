# A full disk can't collect a pack from a larger one

**Open in part.** A test of a full station met this until f24534b moved that station to its small disk from the start.

**How it shows.** A folder is moved to a disk of under 2 GiB, which then fills, or another program uses up the reserve. `gc` rewrites the packs that fit, and then fails, saying how much room the next one needs.
Nothing is lost, reads go on, and 80 MiB of free space is enough to end it.

**Cause.** A pack is removed only once all its live chunks are durable elsewhere. Packs are kept to half the reserve of the disk that writes them, and can be 64 MiB.

**Fix.** Any collection that has the room now splits the packs that are over twice this disk's size for one, even if all in them is live. So a disk that fills after that can collect.
The test is `TestAPackFromALargerDiskIsSplitWhileThereIsRoom` in `internal/chunk`. It costs one rewrite of those packs, on a disk of under 2 GiB.

**Why the rest stays,** for a disk that is full before its first collection. The only way without room is to free a pack a piece at a time, by truncating it or punching holes. Recovery relies on neither happening: a hole under a mark is damage, and
a cut takes the marks that tell damage from a torn write ([storage.md](storage.md#limits)). That was weighed, and not built. It would put saved data at risk to spare an operator one step.

**Test.** `TestKnownBugAFullDiskCannotCollectAPackFromALargerOne` in `internal/chunk`.
