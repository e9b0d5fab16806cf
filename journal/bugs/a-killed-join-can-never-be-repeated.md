# A `join` that was killed could not be repeated

**Found by** the tests of power cuts and clocks.

**How it showed.** Once the roster was saved, each repeat said that the station had not heard of the token's stations. The token was used up.

**Cause.** Those stations were sought among the statements that are news, and a roster that equals the saved one has none.

**Fix.** They are sought in the whole roster. A repeat also goes on from an empty `store`, and from a join that had only its last
file left to remove.

**Test.** `TestJoin_CanBeRepeatedAfterAKill`.
