# A read that waited for a link lost its stale mark

**Found by** the recorded check of the promises.

**How it showed.** `get` on a station that was cut off answered from the old head once the link had healed, and did not say so.

**Cause.** It chose its root before the wait, and asked whether the peer was stale after it.

**Fix.** `get`, `keep`, its measure and the corrections ask when they take the head, as a query does.

**Test.** `TestStale_IsOfTheHeadThatWasRead`.
