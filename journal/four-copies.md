# A fourth copy in large fleets

With three copies, a tenth of 250 stations down takes a whole group one time in four ([placement](placement.md)), and
then every large call waits. The aim was one time in a hundred.

## The rule
The number of copies is a statement of the roster, signed by the atlas key: 3, 4, or by size, which is four from 30
stations on. Below 30 a tenth is two stations, and takes no group of three. `init` states "by size". An atlas without
the statement keeps three, as an upgrade must not take a third more disk unasked. A change of the setting is a change of
the roster, and so nothing is dropped until all the new custodians have it.

There are 120 groups of four up to 300 stations, and then two for every five stations. They are formed as groups of three,
and each then gets a fourth. So up to 96 stations, where both settings have 120 groups, no other copy moves. The fourth
is from a fourth site, unless that would put a station over its even share.

## Measured
`go test -run xx -bench Placement -benchtime 1x ./internal/net/member`. Each cell is three copies → four. Outages are
10,000 draws, so 1.0% is good to about 0.1. The sum over all groups bounds the true figure, and is under 1% at every size
up to 300 (`TestCopies_ATenthDownSeldomTakesAGroup`). At 250 it is 0.96%.

| Stations by site | A group is down, with 5% down | 10% | 20% | Fullest station | Shares copied for a join | a retirement |
|---|---|---|---|---|---|---|
| 47 | never | 7.6% → 0.45% | 47% → 7.8% | 1.09 → 1.10 | 1.9 → 3.1 | 2.2 → 3.1 |
| 34, 33, 33 | 0.74% → 0.03% | 8.7% → 0.71% | 60% → 14% | 1.15 → 1.11 | 3.2 → 3.5 | 4.8 → 3.5 |
| 84, 83, 83 | 3.5% → 0.05% | 25% → 0.84% | 91% → 16% | 1.19 → 1.15 | 4.2 → 2.5 | 3.9 → 3.6 |
| 5 of 50 | 3.1% → 0.09% | 24% → 1.04% | 91% → 16% | 1.19 → 1.17 | 3.9 → 1.9 | 3.6 → 3.4 |
| 100, 60, 40, 30, 20 | 3.1% → 0.04% | 24% → 1.03% | 92% → 16% | 1.47 → 1.17 | 4.8 → 4.4 | 4.6 → 4.6 |

| Under load | Three copies | Four |
|---|---|---|
| `bench busy`, 12 stations that are not saturated, two runs each: median sync, s | 3.1, 3.1 | 2.4, 2.7 |
| Mean disk in those runs, MB | 1,684, 1,869 | 2,281, 2,267 |
| **Modelled,** 250 stations, three fleets: the slowest of a burst of 100, s | 64 | 64 |
| MB copied for a call; the longest lag of the copies, s | 348; 36 | 517; 56 |
| **Modelled,** one fleet offered 200 calls a minute: calls settled a minute | 120 | 99 |

The machine was so busy that the real times differ by no more than its noise. The model has the costs of `5e6d719c`.

**So a burst pays nothing, and a saturated fleet a sixth of its throughput.** We chose four for large fleets all the
same: a fleet can be given more stations, but an outage stops every large call. `tidewater copies 3` chooses otherwise.

## What lost, and what is left
- **124 groups at 250 stations,** one for every two stations, was built first. Its fullest station had 1.12 against 1.15.
  But the number of groups then changed at every second station, and a retirement copied 9 to 15 shares.
- **Always one station from each of four sites** would put the whole atlas on a site that has one station.
- Beyond 300 stations the chance rises with the number of groups, to about 4% at 1,000 (calculated).
- A station is in a whole number of groups. Between 160 and 240 stations that is two or three, so the fullest has up to
  1.5 times the mean (calculated). It has no more than in a fleet of 160.
- Above 96 stations, a change of the setting moves nearly everything. A key's first stand-in is then one of its earlier
  custodians, so that readers need no search. This was tried on real stations only in a fleet of seven.
