# A join at a station whose disk fails exited 1, and then succeeded unsaved

**How it showed.** In a recording, a `join` exited 1 with the station's write error, where a fault elsewhere is exit 3 (promise 74).
Its test then showed that a second try succeeded while that disk still failed. The token's use was then only in the station's memory, so a crash could have let it make a second member.

**Cause.** The station passed its error on as it was. And the second try found the token noted, and so saved nothing.

**Fix.** A station syncs its store before it answers a join, and counts as out of reach if its disk fails. The join goes on trying until its timeout.

**Test.** `TestAJoinAtAStationThatCannotWriteIsOutOfReach`. It failed before the fix, and again with only the exit status mended. The recording was not repeated.

**Cost.** At most one more fsync for each join.

## Attempts to break it
In 22 runs with real processes it held at the station that is joined, with failing writes, on a full tmpfs, and with only the reserve left.

**But the other witnesses answered for the token from memory too,** in 56b416f as well. With the writes of two of three stations failing, a join at the third exited 0. After a kill of all, the same token joined again
at those two, and the first member was then shut out. That happened in 5 of 5 runs.

A witness now names a token's member to another station only once it has saved that. Tokens that it had saved before its disk failed are answered as ever.
`TestAWitnessDoesNotAnswerForATokenThatItCouldNotSave` fails without this, and with real processes the first join now exits 3. The cost is that nobody joins while most witnesses' disks fail.

**Three more ways led out of memory.** A note that was corrected, or taken from the other witnesses, was not marked, and was answered for. An inventory listed unsaved notes.
And a ping's sum counted them, by which `all_copies` takes a station to have a copy. Every note is now marked until a sync that began after it has succeeded, and inventories and the sum leave marked ones out.
`TestATokensNoteThatIsOnlyInMemoryIsToldToNoStation` fails without that in all three ways. It costs nothing on a sound disk.

A station still counts its own unsaved note when a member calls. That only serves the member that it would serve anyway, and a join there syncs first.
A boat that had joined while a station was down was served by it, when that came back with failing writes.

In 30 more runs with real processes, the writes of one, two or all three stations failed during a join, all were killed, and the token was used again with all or only two of them back.
Each run had exactly one member, whom all three then served.

A second reader went through that last fix, and found nothing. An inventory took the records' lock and synced the store before it too, so it waits for nothing new.
Its test fails when inventories and the sum are given the unsaved notes again.
