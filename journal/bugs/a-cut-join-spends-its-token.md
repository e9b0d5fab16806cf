# A join that was cut short spent its token

Covers `a-cut-join-spends-its-token`.

**How it showed.** `join` was killed, or lost its answer, after the witnesses had noted it. The same command again exited 2, as the token had been used by a member that nobody was.

**Cause.** Each try drew a new key, and saved it last.

**Fix.** The key is saved as `identity.joining` before the first call, and a join with the same token in the same folder goes on with it.
It is removed once the join has succeeded, or if its first try was refused or reached no station.

**Test.** `TestAJoinThatLostItsAnswerCanBeRepeated`.

**Cost.** Two more fsyncs. A join that fails after it has reached a station leaves its folder, with that one file.

## Attempts to break it

Joins that raced with one token, at different stations, split the witnesses, and none got it: in one of ten tries with four stations.
A station now tells a new token to the first witness in reach before any other, and goes on with the member that this one names (`redeemAtOne`).
In 80 such races, with two and four stations, exactly one got it each time. The test is `TestJoinsThatRaceWithOneTokenDoNotSplitTheWitnesses`.
It costs a join one more round trip between stations. Stations that differ on whether that witness is in reach can still split the rest, and the token must then be replaced.

Eight stations and thirty boats that all joined at once, while the stations were starting, all got in.
