# A join at a station whose disk fails exited 1, and then succeeded unsaved

**How it showed.** In a recording, a `join` exited 1 with the station's write error, where a fault elsewhere is exit 3 (promise 74).
Its test then showed that a second try succeeded while that disk still failed. The token's use was then only in the station's memory, so a crash could have let it make a second member.

**Cause.** The station passed its error on as it was. And the second try found the token noted, and so saved nothing.

**Fix.** A station syncs its store before it answers a join, and counts as out of reach if its disk fails. The join goes on trying until its timeout.

**Test.** `TestAJoinAtAStationThatCannotWriteIsOutOfReach`. It failed before the fix, and again with only the exit status mended. The recording was not repeated, and nobody else has tried to break this yet.

**Cost.** At most one more fsync for each join.

**Not looked into.** Another witness whose disk fails may answer for a token from its memory in the same way.
