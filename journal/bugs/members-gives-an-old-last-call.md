# `members` gave an old last call while a station was down

**Found by** the tests of `d98252e2`, in the part named *page*.

**How it showed.** A boat had last called at the station that was down. `members` gave its call before that.

**Cause.** Only the station that took a call noted it.

**Fix.** Each station tells most witnesses of its calls, a second later, until they have heard. `members` needs enough witnesses to meet one of those.
Exit 3, or no times, whenever a station is down would have been the usual case in a large fleet. A call is still missed while its station is down, if
that stopped or was cut off before it could tell; so the answer [names that station](../unjudged.md).

**Test.** `TestMembers_HasTheCallsOfAStationThatIsDown`.
