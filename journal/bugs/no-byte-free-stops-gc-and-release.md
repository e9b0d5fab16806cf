# With no byte free, a peer could not release, sync or collect

Covers K92, and the rest of K93. **Found by** [earlier tests of full disks](a-full-station-cannot-collect.md).

**How it showed.** On a tmpfs that another program had filled, a real boat's `release` and `gc` exited 1. If the roster had changed ashore, its `sync` exited 3 too.

**Cause.** The reserve was only free space, which anyone can take. And a call began by saving the station's roster.

**Fix.** A store keeps a `ballast` file: about a quarter of its packs, up to 8 MiB, and none under 1 MiB. On a disk with next to no room, a durable note takes an eighth of it, and a collection all.
Such a file had been tried and dropped, as a program that goes on writing takes the room. Giving it all up at once failed so here too: after `release` the disk was filled again, and `gc` had nothing.
In parts, `release`, `sync` and `gc` each worked, with the disk filled anew before each. A boat or reader holds a roster that it can't save in memory, and saves it when it can.

**Tests.** `TestWithNoByteFree_ABoatListsHandsOverAndFreesItself`, and `TestADiskWhoseReserveIsUsedUpCollects`, which was expected to fail. That one's disk can now shorten files, as real ones can. Without that it still fails, as its one pack needs more than the ballast.

**Cost.** Up to 8 MiB in each folder and backup. A boat that restarts while still full forgets what it had learnt of the roster, until its next call.

**What is left.** A program that writes in the very moment can still take the room. A snapshot or a hard link keeps the file's blocks. A large index may need more than 8 MiB to be saved, which was not tried.
A `sync` that must fetch data for a kept area hands its commits over, and then exits 1, as a full peer takes no new data.
`TestKnownBugAProgramThatTakesEachFreeByteStopsACollection` shows a program that takes each byte.
