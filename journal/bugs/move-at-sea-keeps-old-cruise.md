# At sea, a record that is moved to another haul stays in its old cruise

**Found by** the tests of the clients.

**How it showed.** A boat corrected a haul's station and then moved a record into that haul. In port it was deleted with its old cruise.

**Cause.** Both the settled and the pending state of a record were read, so they disagreed, and a disputed event was taken for a new one.

**Fix.** A pending state supersedes the settled one. A move that is in doubt is refused. See [the rule for moves](../moving-events.md).

**Test.** `TestAMoveAtSea` and `TestAMoveAtSeaOfALoneRecordIsInDoubt`.
