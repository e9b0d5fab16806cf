# Attacking the copies, the collector and the directory

Copies in the background, replays, heartbeats, relays, the directory and a collector that remembers its walks all arrived together.
They were then read and attacked from outside. Each fault below has a test that failed before its fix.

## Can a collection delete what is needed?

| Suspicion | Result |
|---|---|
| A builder holds the only copy of a segment, and its nodes' times run out | No. It stays marked while a retained root lists it and its custodians have not confirmed it |
| The checkpoint is older than the retention period | No. Its times are forgotten, and it is walked again |
| Damage takes a segment's mark after the nodes above it got a time | No. The segment's nodes have times of their own, so what is fetched again stays |
| A copy's deltas rest on bases that are only cached | No. The bases of unexpired deltas are kept, and a delta that comes during a collection pins its base or is refused |
| Another station's segment arrives after the nodes above it got a time | **Yes, in one case** |

A collection looked for such a late segment only if it had never had a time. But once the keys before it are deleted, a node of one of the station's own segments can be
the first segment of its range, which is another station's. It then had a time as a node, and when that ran out, its only copy was dropped. It takes a replay on a station that is
not a custodian, and custodians that don't fetch for the whole grace period. The commits would have made it again. Now a station's own segments get a second time, as segments, for 20 bytes each.
The other way was to walk every root whenever any segment expires, which is what the times are there to avoid.

The first version of that test passed without the fix: the mark was still young in the one collection that mattered.

## Hostile messages

Mangled requests for copies, hints, locations, claims, replays, lags, heartbeats, relayed offers and entries of the directory crashed nothing. Two things were wrong.

| Fault | Measured | Fix |
|---|---|---|
| A vote named bases that no station had. The copier searched for each, and the repair pass waited for the copier | The station still lacked its share after 60 s. Now the whole test takes 1.2 s | Only the likely holders are asked for a base |
| A request for a copy named the top tree as an old segment. The source read the whole atlas, once for each mention | 15,003 reads for 5,000 mentions, in an atlas of 200 records | Top trees are left out, a node is opened once, and at most 64 old segments count |

These are left as they are. The last two were found by reading, and have no test.

- A boat can share a tag of any name, even a root's hash. No read is misled, as a hash is never looked up as a tag. A check at the station was built and taken out again: readers need their own anyway, against a hostile station.
- A station can sign any number of entries of the directory, and one with the highest version can't be replaced. They still pass as genuine once it is revoked.
- A source of copies can send chunks that nobody asked for until its time is up. They stay until the next collection.

## Two holes in the tests

`prolly.Added` now has a property test against two plain sets of nodes. It failed at once: where the old tree was the taller, all that lay under a shared subtree was returned too.
That sent too much, and never too little. A join of two segments of 1,982 entries or more costs three stations 17 kB, and 350 kB if only the first old segment is named.

A fleet whose only base is a wrong root fails its replay, and then rebuilds from the commits. That worked, and now has a test.

## A connection that was replaced

A port call once failed under load with "a newer connection replaced this one". The first guess was that two dials of one station, by address and by id, replace each other.
They don't: the older connection wins unless it has been quiet for three seconds.

A boat that uses a quiet connection pings it, and dials too. If the dial wins, the old connection is closed, and its requests are sent again provided that no byte has come on it.
After a pause of either process, the ping's answer and the handshake come together. An answer that came between the decision and the close did not save the connection, but did forbid sending again.
Now the decision and the last byte are ordered by one compare-and-swap. The test forces that order, and gave the same error in five runs of five. The failure under load was not itself reproduced.

A call that is already under way is still cut if its connection is silent for three seconds and a new dial gets through. A sync then carries on over the new connection.

## Fault tests that had been loosened

| Change | As strict? | Now |
|---|---|---|
| The checker counts the hostile stations that are asked for copies | No: nothing read the count. One run can't demand it | A campaign with four or more fails if none was asked |
| `awaitCalm` counts long pulls as work | No: ten pulls side by side excused ten minutes in 30 s. The overall limit was unchanged | Pulls side by side count once |
| A small epoch may fail for a lost builder's segment | No: the design needs it, but any segment of that builder was excused, even one with copies | Only one that no station in reach had while a job fetched it |
| Heartbeats are free in the capacity model | Yes: so were the pings that they replace | Unchanged |
| Its calibration only bounds large calls from above | No: a model that lost a cost would pass | They must take 55% to 80% of the old real times. The model gives 70% and 65%. That is no calibration, which needs new real runs |
| The mutant for two disks at the vote is gone | Rightly, as that rule is gone. But nothing showed that the check of commits on two disks could fail | A test does |
