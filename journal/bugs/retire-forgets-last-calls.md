# After `retire`, `members` gave older last calls, or none

**Found by** the tests of operations.

**How it showed.** Once all three stations had been replaced one by one, no member had a last call.

**Cause.** Calls are noted by the station that takes them, and [told to the witnesses](members-gives-an-old-last-call.md) of that time. `retire` did not hand those notes on.

**Fix.** As its last step, a retiring station tells most witnesses of every call that it knows of.

**Test.** `TestRetire_HandsOnTheLastCalls`.
