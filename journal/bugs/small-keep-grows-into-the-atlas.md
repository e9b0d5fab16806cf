# A small keep grew with the atlas

**Found by** the tester of the clients.

**How it showed.** `keep --dataset ours --from 2027` had 200 matches, and the next sync downloaded 100,000 records of
others.

**Cause.** Only `keep` asked whether the dates select over 10,000 records.

**Fix.** Each refresh asks again, before it fetches, and narrows the query for good. That is one more round trip for
each such query until then. See [what a kept query needs](../kept-needs.md).

**Test.** `TestASmallKeepStaysSmallAsTheAtlasGrows`.
