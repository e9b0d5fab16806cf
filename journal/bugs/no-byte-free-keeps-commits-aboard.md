# With no byte free, a boat's small commits stayed aboard

**Found by** [earlier tests of full disks](a-full-station-cannot-collect.md#a-boat-with-no-byte-free), and left open where no room can be set aside.

**How it showed.** `sync` and `sync --to-file` exited 1 before they had sent anything.

**Cause.** A journal's commits travel as a run, and sealing them into one needs room.

**Fix.** If that fails for want of room, `Outgoing` puts the run in the store's buffer, and leaves the journal as it is. A process that ends in the middle of a sealing leaves the same state, so nothing else had to change.
On a tmpfs with no byte free, eight commits of 80 kB each then reached the station, and a file. `sync` still exits 1, as it can't save the new head. With room again, a later delete settled with no conflict.

To remove the mirror would also have made room, but only until another program took it, and at the price of the commits' second copy.

**That they have left** can't be saved as a note, so `repair` would have given up damaged ones without `--give-up`. An empty file, which needs
no block, now voids all notes of unsent runs until an opening has room to drop them: `TestUnsent_isNotSaidOfWhatLeftAFullDisk`.

**Test.** `TestOutgoing_withNoByteFree` in `atlas`.
