# The notes of a lost pack stayed only in the index

**Found by** the tests of disks.

**How it showed.** A boat lost an older pack. After `repair` its tag and its kept query were still there, so the warning was dismissed. The next rebuild of the index dropped both, and said nothing.

**Cause.** The opening reported the pack and unlisted it, but nothing wrote its live metadata again.

**Fix.** All live metadata is written again when the loss is found, and the receipt lists the pack until that is durable.
The pack may also have had deletions, without which a rebuild would bring a removed tag back. Finding those takes a reading of every other pack, which would keep a large station from starting for minutes.
So `store/lost-deletions` leaves that to the next scrub or `repair`. To compare packs and index at every scrub would need no key, but all names in memory each day.

**Test.** `TestDeletedPack_thatIsNotOpenIsLost` in `chunk`.
