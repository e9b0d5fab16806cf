# The herd: parcels, packed once and passed on unopened

## Problem
3,750 boats, five to a core, query 200,000 records at once: first all the same ones, then different ones. 250 stations with one core
and 200 Mbit/s each must finish them in 20 s. That leaves a station about 1 CPU-second and 30 MB a query, and a boat about 3 s.

A station used to gather a query's leaves as stored, check and keep them, and code them for each boat. On `8dc221c`, with 1.5 million
records and otherwise as in the first table, a query cost stations **2.7 s** if all were the same and **3.4 s** if not, and a boat 2.9 to 3.3 s.
Bytes alone rule that design out: stored leaves are 25 MB a query, so with different queries a station sends 15 x 25 MB as a
custodian and 15 x 11 MB to its boats, which is 22 s of its link. With one query, 250 stations pull from the same few custodians.

## What was built
[The protocol](../docs/protocol.md#parcels) has the rules. The unit is a segment's share of a query, coded by its custodian with a model of its own.

| Because | So |
|---|---|
| Coding is most of a station's cost | It is done once for all who want the same parcel, and relays don't even decode |
| One custodian can't send 250 copies | It refers later askers to earlier ones. It sees the crowd, so nobody else needs to guess that there is one, and a lone query has no extra hop |
| Passing on a parcel that only one boat wants triples its bytes on stations' links | A station that is already passing on one new query refers the next to the custodians |
| Columns need the core, and stored frames the link | A parcel that has waited a second for a core may go as stored |
| Boats pick stations at random, so some get twice the mean | A station turns away a seventeenth |
| A queue looks like a stall, and retrying makes it longer | The packer sends pulses |
| Every empty `sync` asked the coordinator | A station's calls share requests, about four a second at most |

## Measured
    portcall --binary BUILD --profile P --records 800000 --stations 12 --earlier 0 --herd 36 --procs 1 --station-rate 200

One run each, of `9104a01`, and of the same with `leastParcelBits` out of reach, which is the earlier design. Every answer was checked. All 48
peers and their links shared 8 cores of a machine with a load of 70 to 90, so **times are the machine's**; CPU and bytes are for one query.
A boat's CPU includes its commands.

| Profile | Queries | Design | Median / worst, s | Stations' CPU, s | Boat's CPU, s | Down, MB | Ashore, MB | Busiest station / mean | Station's peak, MiB |
|---|---|---|---|---|---|---|---|---|---|
| survey | same | gather | 18.1 / 21.8 | 1.74 | 2.2 | 11.2 | 11.6 | 2.5 | 534 |
| | | **parcels** | 12.9 / 14.8 | **0.31** | 2.4 | 11.9 | 3.3 | 1.7 | 190 |
| | different | gather | 18.8 / 23.1 | 1.85 | 2.4 | 11.2 | 14.2 | 1.9 | 560 |
| | | **parcels** | 13.2 / 17.4 | **0.97** | 1.7 | 20.2 | 4.9 | 1.3 | 401 |
| scattered | same | gather | 18.6 / 24.8 | 1.96 | 2.4 | 14.8 | 11.5 | 1.4 | 542 |
| | | **parcels** | 14.3 / 17.2 | **0.34** | 2.6 | 15.7 | 3.9 | 2.3 | 202 |
| | different | gather | 23.2 / 25.4 | 2.19 | 2.5 | 14.7 | 24.2 | 1.5 | 570 |
| | | **parcels** | 15.6 / 19.2 | **1.22** | 2.0 | 23.6 | 5.3 | 1.4 | 449 |

So small an atlas flatters gathering, as a station holds a quarter of it and different queries overlap. The price of parcels is 6% more
bytes down when they are coded, for the fresh models, and 60 to 80% more in a herd that gets most of them as stored. A lone query takes
as long as before: 3.0 to 3.7 s at 150 ms on `c5e1b37`, against 3.0 to 3.6 s by gathering just before it, where its bytes need 2 s. One of 2,000
results takes 0.4 to 0.9 s against 0.5 to 0.8.

### Without referrals, and without stored parcels
The same command with `--stations 4 --herd 60 --station-rate 100 --down 25`, two stations pinned to each of two cores, and the boats on six:
the full fleet's ratios at half its speed. Different queries, survey profile. Each loser is one constant away from the winner.

| Build | Median / worst, s | Stations' CPU, s | Boat's CPU, s | Down, MB | Ashore, MB |
|---|---|---|---|---|---|
| `e064c56` | 29.9 / 39.3 | 0.99 | 2.2 | 19.7 | 3.5 |
| `e064c56`, never as stored | 41.3 / 54.5 | 1.70 | 2.8 | 12.2 | 0.6 |
| `9104a01` | 46.3 / 53.9 | 1.10 | 2.4 | 17.8 | 1.6 |
| `9104a01`, never as stored | 38.0 / 48.9 | 1.51 | 2.9 | 12.2 | 0.2 |
| `9104a01`, never referring | 58.6 / 77.2 | 1.33 | 2.3 | 18.3 | 7.5 |

Other work used the same cores, at loads of 90 to 140, and the times disagree about stored parcels. They stay for the third of stations' CPU that
they save. Where the network itself costs 60 ms of CPU a megabyte, as the stand-in's tunnels do, their 6 to 8 MB take most of that back.
**There, different queries should take about 30 s and miss the target**: 15 x (1.1 + 0.06 x 18) s of one core.

## Wrong guesses
- At first any parcel that had waited could go as stored. With one query for all, that sent every boat 22 MB instead of 12 to save one coding.
  A parcel with two readers now has a lane of its own.
- The first test of whether stored frames are nearly as small coded 64 KiB of leaves, and allowed twice that. The published eDNA records passed it at 1.9,
  though as stored they take 2.5 D, over a query's budget: so short a sample mostly pays for the model. On the next 64 KiB the four
  published sets come to 2.8 to 6.3, and generated records to 1.5 to 1.8 (worked out from `tools/downlink -codecs fresh:64`, and the same starting afresh every second batch).
- A query that takes a few leaves from each of a thousand segments, as a box and a period can from the time index, would have paid a round trip for each 32.
  Stations now widen their window when parcels prove small, and the planner counts a segment as a thirty-second of its mean size. That was reasoned, not measured.

## Not built
- Sharing parcels between different queries. Boxes seldom cover a whole segment, and units small enough to share code badly
  ([66 bytes a record against 53](downlink-codec.md)). Keeping segments in columns on disk would remove the coding, and is what the different herd needs next.
- Not storing what a boat only prints. Compressing for the store is about a seventh of its CPU, and resuming a query rests on the store.
- Spreading for the leaves that a boat asks for one by one, where it holds most of a segment. A station's boats share that fetch, but it goes to the custodian.
