# A join that was cut short spent its token

Covers `a-cut-join-spends-its-token`.

**How it showed.** `join` was killed, or lost its answer, after the witnesses had noted it. The same command again exited 2, as the token had been used by a member that nobody was.

**Cause.** Each try drew a new key, and saved it last.

**Fix.** The key is saved as `identity.joining` before the first call, and a join with the same token in the same folder goes on with it.
It is removed once the join has succeeded, or if its first try was refused or reached no station.

**Test.** `TestAJoinThatLostItsAnswerCanBeRepeated`.

**Cost.** Two more fsyncs. A join that fails after it has reached a station leaves its folder, with that one file.

Several joins that race with one token can split the witnesses, so that none gets it. That is left so: the token has then been given to several, and should be replaced.
