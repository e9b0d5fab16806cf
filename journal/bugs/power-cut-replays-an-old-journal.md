# After a power cut, an earlier journal's edits were committed anew

**Found by** the tests of disks, on ext4 with `data=writeback,nodelalloc`, in about one cut of ten.

**How it showed.** A boat made 19 commits and handed over 33. The others were patches of its last voyage, which replaced another member's correction with no conflict.

**Cause.** The mirror is appended to with no fsync, so its last blocks could be those of a journal that had been freed. All journals had salt 0, so those passed their checksums, and nothing compared an entry's writer and number with its run's.

**Fix.** Each entry names its journal's random generation, and an empty first entry is durable in both files before any other. `ownEntries` also checks each entry's writer and number, which is all that guards a journal of folder 7.

A salt in the checksum, as packs have, was the first idea. But a pack has its salt in its name, and a journal would have it in its first sector: with that lost in both files, no later entry could be read, which works today.
To take the highest of numbered generations fails on the blocks of a deleted folder's journal. The first entry is written by the first `Append`, and not by `Reset`, which must work on a full disk.

**Cost.** 16 bytes an entry, and four more fsyncs for the first small commit after each sealing.

**Tests.** `TestJournal_ignoresBlocksOfAnEarlierOne` in `chunk`, which also reads a journal of folder 7, and `TestOwnEntries` in `atlas`.
