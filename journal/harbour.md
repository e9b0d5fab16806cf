# Boats in one harbour

**The problem.** A boat asked its neighbours only when its station failed. Twenty boats behind one link of 20 Mbit/s, with the same query,
brought down 116 MB where one brings 5.8, and the last waited 48 s where one alone waits 2.6.

The aims were at most twice one boat's bytes, under a second lost to a bad neighbour, nothing shared over a metered link, and no cost to a boat alone.
[The protocol](../docs/protocol.md#a-harbour) has what was built.

## Options
Only the last was built, so the others have no figures.

| Option | Why not |
|---|---|
| Each segment has an owner among the neighbours, by rendezvous hash | An owner that doesn't want the segment would fetch it over its own link, for others |
| Boats pass on parcels unopened, as stations do | A parcel is for one selection of one version of a segment. Overlapping queries and different roots would share little, and each boat would decode the columns again |
| All boats take turns at small batches | It shares several links well, but each batch costs a round trip, and the first boat to come sees no reason to leave any |
| **A walk of the neighbour's store, which waits for what that is fetching** | It shares by the node, and takes no memory. Stored frames are larger than parcels, so a slow Wi-Fi carries more. That was not measured |

## Figures
    sudo bin/bench portcall --case moored

Boats, stations and the emulator shared eight cores with other work, at loads of 100 to 290 on the machine. So the times of twenty are mostly
their CPU's, and vary by two times. Each figure is one run. Every answer was checked against the model.

| 100,000 records, 20 Mbit/s, 50 ms | Boats | Worst, s | MB down | Of one boat's |
|---|---|---|---|---|
| Alone | 1 | 2.61 | 5.79 | 1 |
| Alone, with `--no-sharing` | 1 | 2.63 | 5.82 | 1 |
| The same query at once, with `--no-sharing` | 20 | 48.4 | 116.4 | 20.0 |
| The same query at once | 20 | 6.8 | 5.83 | 1.01 |
| The same, 150 ms apart | 20 | 4.7 | 5.83 | 1.01 |
| The same, after each has measured the link | 20 | 6.5 | 5.83 | 1.01 |
| The same, each at another root | 20 | 4.4 | 8.04 | 1.39 |
| Overlapping boxes, at once; 150 ms apart | 20 | 7.6; 11.6 | 16.5; 16.1 | 2.9; 2.8 |
| A neighbour began first, on a link of 0.25 Mbit/s | 1; 20 | 3.33; 5.7 | 5.79; 5.89 | 1.00; 1.02 |
| One began first, and vanished | 1; 20 | 3.26; 4.2 | 6.35; 6.50 | 1.10; 1.12 |

That table is from before the last changes below, to long links and to who is noted as slow. After them, with
`--down 4 --up 1 --rtt 600ms --loss 1 --results 20000`, twenty took 1.26 times one boat's bytes at once, and 1.24 times 150 ms apart. Some rows were also run again, while test suites had the same cores:

| Last build, starved of CPU | Boats | Worst, s | Of one boat's bytes |
|---|---|---|---|
| Alone | 1 | 2.75 | 1 |
| The same query at once | 20 | 6.1 | 1.01 |
| Each at another root | 20 | 16.6 | **2.51** |
| A slow neighbour | 1; 20 | 3.49; 11.0 | 1.00; **2.06** |
| A vanished one | 1 | **5.32** | 1.13 |

Those in bold miss the aims. The same binary, on twelve cores once those suites had ended:

| Last build | Boats | Worst, s | Of one boat's bytes |
|---|---|---|---|
| Alone | 1 | 2.66 | 1 |
| Each at another root | 20 | 3.53 | 1.02 |
| A slow neighbour | 20 | 3.51 | 1.00 |
| A vanished one | 1; 20 | 3.21; 3.67 | 1.06; 1.13 |

A root each varies with how many of the query's segments the edits between the syncs happen to touch.

A liar was tested with real sockets in one process, and not on the emulated link. It is found out at its first wrong node.

## What went wrong
| Seen | Cause | Change | After |
|---|---|---|---|
| 2.05 times one boat's bytes for the same query | Starved of CPU, a boat misses the 250 ms for its offers. The leader also woke 19 followers for each node | Followers look every 10 ms | 1.01, but at another load |
| 4.2 and 2.5 times, with a slow and a vanished neighbour | Two boats that had come to bring the same went on to the end | A boat asks twice a second whether another is ahead. One that was late is greeted again at once | 1.03 and 1.12 |
| 9.1 times, at 4 Mbit/s and 600 ms | No leader has anything after 600 ms, so boat after boat went ashore, and each made the link slower | A second race waits six round trips longer | 2.5 |
| That 2.5 | A race was won with the leader's own nodes, by way of other followers, and it was taken for slow. A boat that had stopped for another raced it at once | The loser has 50 ms to finish. Stopping counts as a race | 1.26 |
| A slow neighbour was sometimes not noted | The reader ends the fetch at its last node, before the race has returned | The store says who won | |
| Nothing yet: found by reading | A dial to a neighbour set the link's lag to 0, and a neighbour that sailed counted as a link that drops | Neither does | |

The wrong guess was that a follower can tell a slow neighbour from a slow link. It can't, without trying the link. So it tries, by one boat
for all, and what matters is that a needless try is called off cheaply.

Segments that differ by one record have different hashes, and at first shared nothing. A boat now opens such a segment a level at a time, if a
neighbour has wanted those keys. That costs two round trips. It was added before it was first measured, so its own gain is known only from a test, in
which five versions cost no more than their distinct nodes.

## What is left
- Boats that are starved of CPU take each other for slow, and can bring down more than twice one boat's bytes.
- A neighbour that keeps to half the boat's measured rate is followed to the end, and so can cost more than a second. So can one at
  1 Mbit/s, if the boat has not measured its link. A stricter pace would send boats ashore whenever a shared link is busy.
- A second bad neighbour in one fetch costs six round trips more than the first. So does one that lies that it is ahead.
- Overlapping queries bring down more than their union. A boat waits only 600 ms for a part that its neighbour will reach later.
- A boat with neighbours pays one more round trip for top nodes that none of them has.
- Only boats that serve share, and only queries and keeps. A sync's recipes and credits come from the station.
- A sync's byte counts include what crossed the LAN meanwhile.
