# Upkeep follows what changed, and gives way to calls

**The problem.** Custody and collection were written for four stations and a few hundred segments. At 250 stations of one core,
48,000 segments and thousands of roots, they would compete with port calls. The first row below came from a profile, and the others
from reading the code.

| Was | Now |
|---|---|
| Learning a root read its whole top tree, to see what was missing: 78% of a bystander's CPU during small calls | It is compared with the head's, level by level |
| After any failure, each retry looked at every root again | Roots are owed one by one, and only those that failed are tried again. The full look is daily, and not hourly |
| Looks and collections remembered every version of every segment of the fleet | Only top nodes, and the station's own segments |
| A station that had fetched anything took stock at once, and each witness then read the name of every root | At most every 10 s, or every minute while it has calls. Witnesses keep the last half hour's roots in memory |
| A third custodian fetched a segment a second after the round, even if it was still being shipped | It waits up to 10 s while shipments are coming in |
| After a start, the audit of all marks came before the head | The head comes first. The audit and older roots give way |
| All stations would collect on passing 2 GB, at about the same time and with nothing to free | Bytes built or shipped don't count as cache. Losing half the free space starts a collection instead |
| A top tree that couldn't be fetched for 32 s was rebuilt from all commits, even if others had it | Stations must deny having it, the likely holders are asked first, and there must be room |
| Every idle boat's automatic sync went to the coordinator for a vote: 125 a second from 3,750 boats | The station answers with its head |
| `status` listed every segment | The count is remembered for each head |

**Giving way.** Upkeep works for 10 ms, and then waits up to 40 while a call, a build, a shipment or a read is being served. Waiting
for idleness would let a busy station's disk fill. A lower thread priority does nothing where Go has one processor.

**Shipped copies** are read once their station has served no call for 3 s, 64 at a time. Checking on arrival would put that work
back in the round ([ship or recompute](ship-or-recompute.md)). The list is in memory and bounded; the scrub has the rest.

## Measured

`go run ./tools/upkeepcost`: 30 stations, 20 idle boats, about 50,000 segments of 8 entries. CPU seconds, one run each, on a shared
and overloaded machine. Between the two builds the rounds and the store's index changed too, so not all of the gain is upkeep's.

| Phase | Median station, 47ea51d | f0c05f2 | Coordinator, 47ea51d | f0c05f2 |
|---|---|---|---|---|
| 200 small calls | 14.25 | 1.53 | 44.15 | 4.84 |
| 30 s idle | 0.43 | 0.52 | 1.21 | 1.43 |
| `status` | 0.11 | 0.00 | 0.09 | 0.01 |
| A tenth restart (the busiest station, not the median) | 1.51 | 0.85 | 0.58 | 0.15 |
| `gc` | 1.27 | 0.72 | 1.24 | 0.80 |

An idle boat took 0.11 s in 30 s on both. With `--stations 90 --roots 1500 --boats 4 --records 200000 --segment-bits 4`, on f0c05f2, the
median station spent 8 ms on each small call, 0.54 s in 30 s idle, and 4.6 s on `gc`. The busiest spent 3.7 s when a tenth restarted.

## With a full-size top tree
    scale local --dir D --machines 46 --stations 30 --segment-bits 4 --records 200000 --load-over 5s --ageing 3000 \
        --calls 0 --small 0 --fault-calls 0 --edits 1000 --results 1000 --phases up,load,calls,idle

That is 50,000 segments, and 3,000 commits in 30 s. One run of each build on an overloaded machine; the shares are from 8 s of profile.

| | e21481c | b03e6e2 |
|---|---|---|
| Taking in top trees, share of a bystander's CPU | 40% | 13% |
| Custody's looks, the same | 17% | 22% |
| A mean station's CPU for the 3,000 commits, s | 14.2 | 11.6 |
| Idle afterwards, share of a core | 1.8% | 1.3% |

A round of scattered commits changes most of the top tree. Each station read the old and the new version of every changed node, on the way to
its vote or its answer, to find children to fetch. The nodes that list segments have none, and are now only looked up; the next look reads them.

Taking stock also fetched the coordinator's unpublished top tree, which only a collection needs. And a coordinator or witness now counts as busy while it settles or votes.

**Checking shipped copies ends.** It was suspected of taking a third of a core for long after a load. With `--stations 6 --machines 12 --records 2400000 --idle 100s`
at affef26, a station held 1.2 GB; the one that we looked at had checked 260,000 frames, and was idle 45 s after the load. A mean station spent 7 CPU-seconds in
those 100 s, against 23 for the load. The list is bounded at twice as many frames, and it stops within 64 of them when a call arrives, so we left it.

## Not done

- A collection asks every station for its oldest work. It no longer walks every retained root: see [its cost](cost-of-collection.md).
- A start lists every root, from each witness too. Millions of roots will need an index by time.
- The idle coordinator's CPU grows with the fleet, through pings: 3.1 s in 30 s with 90 stations.
- A third custodian that is still being shipped a segment 10 s after its round fetches it as well.
- Listing notes by prefix goes through all those written since the index was last saved: a sixth of a bystander's CPU.
- What giving way does for the time of a call was not measured.
