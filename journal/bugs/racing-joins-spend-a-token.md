# Joins that raced could spend a token on nobody

Covers K89. **Found by** [the attempts on joins that are cut short](a-cut-join-spends-its-token.md#attempts-to-break-it).

**How it showed.** Two joins of one token were each noted by their own station, which was then cut off from the other. With the link back, both exited 3 for good.

**Cause.** A witness kept its first note unless most named another, and in a tie none did.

**Fix.** Once every witness has noted a member and none has most, the least id wins, and repeating its join succeeds. Notes only move to that member, so all who look agree.
Each witness counts for itself, as an order to change a note would let one hostile station take any token whose secret it has.
A tie is broken only if all its notes were made under today's witnesses. Otherwise a new witness that copied a loser's note could turn a member's two of three into two of four.

**Test.** `TestJoinsThatHaveSplitTheWitnessesHaveOneWinner`.

**Cost.** 45 bytes in each note of a token. A tie waits for all witnesses. One from before this build, or before a change of witnesses, still needs a new token.
A witness that is wiped, and refills from one with a loser's note that has not yet been put right, can make a tie where there was a winner. Among three, that could already give the loser most.
