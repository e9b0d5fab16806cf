# Without the chunk of its root, a boat at sea could neither put nor save its commits

**Found by** the tests of disks.

**How it showed.** After one lost sector, each first `put` after a sealing exited 3, and so did every `sync --to-file` and `pending --edits`.

**Cause.** They read the base's log: the put to learn whether its writer may go on, and the others to learn which commits have settled.

**Fix.** A log that is out of reach ends the writer. And a run's parent shows whether the commits before it had settled, so `aboard` goes by that where the base can't be read. It may take in a commit that has settled since, which does no harm where it arrives. If a run is missing too, it still fails, and gives no part for the whole. `status` works in the same way, and says that the root is damaged.

The first version passed the reproduction, which gives a timeout. Without one, `put` and `sync --to-file` waited for a station for ever. The test now gives none.

A spare of the root and its log was the other option. The log has an entry for every writer of the atlas, and a boat in port would write all that again for each commit.

**Test.** `TestLostRoot_stopsNoPutOrRescueAtSea` in `test/e2e/repair`.
