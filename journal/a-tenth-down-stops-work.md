# A tenth of the stations down can stop work

Covers `a-tenth-down-stops-work`. **It is open.** No fix is possible with three copies.

**How it shows.** From 30 stations on, a tenth can be one whole group of custodians. Calls and queries that need one of its segments exit 3 until one of the three is back.
Nothing is lost, no answer is wrong, and other calls go on. With stations down at random, that is 9% of the time for 100 stations and 24% for 250 ([placement](placement.md)).

**Why no protocol can keep the promise.** A record's content is in its commit, its segment of documents, and one segment of each of three indexes. Each of those has three copies, so it is on 15 stations at most.
A record with no species, place or date is on six. With 150 stations, or with 60, those are a tenth. While they are down nobody can return the record, or compute the root of a commit that patches it.
To outlast any tenth, everything must be spread over more than a tenth of the fleet: 26 stations of 250.

**What was considered.** None of it was built.

| Option | Why not |
|---|---|
| A stand-in asks for a replay | A replay starts from an older version of the segment, which has the same custodians. From the empty root it needs every commit, and the group holds one in 120 of those, or one in 312 at 250 stations. So it would help only an atlas of a few hundred runs at most, such as a test's |
| Making documents from the indexes | They leave out records without those fields, and the hash of the lost segment needs all |
| Disjoint groups | A tenth of 250 still takes a whole one in 7% of cases |
| More copies of the commits, or erasure coding | This would do it, over 26 stations. It is another design for storage, and every miss would wait for a pass over all commits |

**Test.** `TestKnownBugATenthOfTheStationsCanHoldAllThreeCopies` in `test/sim` runs the shore's machines on 30 simulated stations, and is expected to fail.
