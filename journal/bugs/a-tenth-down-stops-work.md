# A tenth of the stations down can stop work

Covers `a-tenth-down-stops-work`. **It is open.** No fix is possible with three copies.

**How it shows.** From 30 stations on, a tenth can be one whole group of custodians. Calls and queries that need one of its segments exit 3 until one of the three is back.
Nothing is lost, no answer is wrong, and other calls go on. With stations down at random, that is 9% of the time for 100 stations and 24% for 250 ([placement](../placement.md)).

**Why no protocol can keep the promise.** A record's content is in its commit, its segment of documents, and one segment of each of three indexes. Each of those has three copies, so it is on 15 stations at most.
A record with no species, place or date is on six. With 150 stations, or with 60, those are a tenth. While they are down nobody can return the record, or compute the root of a commit that patches it.
To outlast any tenth, everything must be spread over more than a tenth of the fleet: 26 stations of 250.

**Below 60 stations** the same holds, as commits and segments are placed in the same 120 or so groups. For one such record in 120, its commit and its segment have one group, so it is on three stations, a tenth of 30.
That was tried on 30 real stations: a record was put into a segment with its writer's custodians, and after a collection no other station had its leaf or its commit.
So no replay or rebuild, on a stand-in or anywhere, could return it. Nor could one make any other version of a lost segment, which needs every commit that touched it: of 4,000 boats, each group holds all the small commits of about 33.
Keeping commits and segments on separate stations would help from 30 to 59 stations only, and would move all data.

**What was considered.** None of it was built.

| Option | Why not |
|---|---|
| A stand-in asks for a replay | A replay starts from an older version of the segment, which has the same custodians. From the empty root it needs every commit, and the group holds one in 120 of those, or one in 312 at 250 stations. So it would help only an atlas of a few dozen writers, such as a test's |
| Making documents from the indexes | They leave out records without those fields, and the hash of the lost segment needs all |
| Disjoint groups | A tenth of 250 still takes a whole one in 7% of cases |
| More copies of the commits, or erasure coding | This would do it, over 26 stations. It is another design for storage, and every miss would wait for a pass over all commits |

**Test.** `TestKnownBugATenthOfFortyStationsCanHoldAllFourCopies` in `test/sim` runs the shore's machines on 40 simulated stations, and is expected to fail.

**Since then,** large fleets keep [a fourth copy](../four-copies.md). That closes it below 40 stations (`TestATenthOfThirtyStationsLeavesACopy`, which is the test as it was), and leaves under 1% of draws
up to 300. The test that is expected to fail takes four of 40. It [happened once among 250](../a-tenth-loses-power.md#a-later-run-lost-a-whole-group).
