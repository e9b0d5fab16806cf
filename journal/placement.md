# Custodians in a few groups of three

A large commit touches nearly every segment, so one segment with no custodian up stops it as surely as hundreds. What counts
is the chance that *any* set of three custodians is all down, and that grows with the number of distinct sets. Free
rendezvous hashing, which we had until `8dc221c`, gives nearly every segment its own: with 25 of 250 stations down, some segment
was always out. It also had every station ship to every other.

## The rule
There are 120 **groups**, or 1.25 for each station if that is more. An anchor picks its group by jump hash, and the order of
the three by its own hash, so all of them build. Each pair of a group and a station has a hashed score. Pairs are accepted best
first while the group has room and no station of that site, and the station has no more than its even share; then again with
one more for each station, until all groups are full. So groups follow from the set of active stations and their sites alone.
The order of joining, clocks and history don't matter, and nothing is agreed or written down.

## Measured
`go test -run xx -bench Placement -benchtime 1x ./internal/member`: 48,000 segments of exponential size. Each cell is free
rendezvous (that benchmark's file on `8dc221c`) → groups (`a8e34f6`). Outages are 10,000 draws of stations, regardless of site.

| Stations by site | Distinct sets | Some segment is out, with 2% down | 5% | 10% | 20% |
|---|---|---|---|---|---|
| 16 | 560 → 107 | never | never | never | 100% → 19% |
| 9, 8, 8 | 576 → 109 | never | never | 25% → 4.9% | 68% → 37% |
| 34, 33, 33 | 26,956 → 125 | never | 62% → 0.7% | 95% → 8.7% | 100% → 60% |
| 250 | 47,547 → 312 | 18% → 0.1% | 99% → 3.3% | 100% → 24% | 100% → 92% |
| 5 of 50 | 47,047 → 312 | 17% → 0.2% | 99% → 3.1% | 100% → 24% | 100% → 91% |

Loads are against the mean. What is copied after a change is in shares of one station, and is the mean of ten changes.

| Stations by site | Fullest station | Busiest builder | Copied for a join | a retirement | a replacement |
|---|---|---|---|---|---|
| 7 | 1.02 → 1.01 | 1.02 → 1.04 | 0.9 → 1.0 | 1.0 → 1.1 | 1.5 → 1.5 |
| 16 | 1.02 → 1.04 | 1.03 → 1.06 | 0.9 → 1.3 | 1.0 → 1.5 | 1.8 → 2.0 |
| 9, 8, 8 | 1.09 → 1.08 | 1.05 → 1.09 | 0.9 → 2.3 | 1.0 → 2.5 | 1.8 → 2.2 |
| 34, 33, 33 | 1.13 → 1.15 | 1.23 → 1.28 | 1.0 → 3.2 | 1.0 → 4.8 | 1.9 → 4.1 |
| 250 | 1.18 → 1.19 | 1.27 → 1.39 | 1.0 → 3.4 | 1.0 → 4.1 | 2.0 → 3.6 |
| 5 of 50 | 1.16 → 1.19 | 1.27 → 1.33 | 1.0 → 3.9 | 1.0 → 3.6 | 2.0 → 3.9 |
| 100, 60, 40, 30, 20 | 1.53 → 1.47 | 1.27 → 1.60 | 1.1 → 4.8 | 1.1 → 4.6 | 2.3 → 4.2 |
| 150, 75, 25 | 3.55 → 3.67 | 1.27 → 3.77 | 1.3 → 5.1 | 1.4 → 4.5 | 2.6 → 4.5 |

With 250 stations (`-bench Roster`), `Custodians` takes 0.16 µs, against 1.8, and `Rank` 8 µs, against 23. Forming the groups
takes 2.2 ms, once for each roster that is used.

**The price.** A change copies up to five shares where one would do: 1.6% of the data at 250 stations. A lost station's share is
refilled from about eight others, not from all. An outage, when there is one, takes a whole group's segments. Sites of very
different sizes now overload the small ones with building as well as with storage. And **a tenth of 250 down still stops large
calls one time in four**; even disjoint groups would, one time in fourteen (calculated).

## What lost
The first row was built (`03fb00c`, on `bba20b9`), and a burst on 9 stations took the same time as with free rendezvous. The
next rows are from a throwaway simulation of 250 stations with segments of one size, in which the chosen rule's fullest station
is 1.17 and a join copies 3.9 shares. The last two were only reasoned.

| Option | Sets | Trouble |
|---|---|---|
| Disjoint groups, in order of joining | 83 | It ignores sites, and when one station leaves nearly all data moves |
| 320 groups at any size | 320 | A join copies only 2.0, but 16 stations have 247 sets and 100 have 320, and it needs another rule beyond 320 |
| One group for each station | 250 | Everyone should be in three, but sites force some into a fourth: 1.38 |
| Filling to the rounded-up share at once | 312 | Some stations get a sixth of the mean; and when the share steps down, at 48 stations, a join copies 7.8 |
| 64 groups, divided in 64ths among stations | 270 | Every share shifts at each change: a join copies 15 |
| Neighbours on a ring | 250 | Even and stable without sites. We found no stable order in which any three neighbours are in different sites |
| Replaying joins and retirements, each with the least movement | | A late statement or a changed site rewrites history, and everything after it moves |

We guessed that groups would have to be written in the roster and repaired by agreement. They needn't, if a change may cost
a few shares.
