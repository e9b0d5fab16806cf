# Old roots, and upkeep under load

## The problem
A station paid for every root that there had ever been. Each start walked the log of each collected root, and so did each
collection. A new station fetched them all, one at a time. After a reboot, a station had every witness list every root
before it took a call. And with a short retention, a busy fleet's disks never levelled off.

All figures here are single runs, on a machine of 32 cores that other work kept at a load average of 15 to 270.

## Roots
| Cost | Change |
|---|---|
| A collection read all names three times, and `retire` twice in each pass | `history.NameIndex` has the retained roots in memory, and a sum of the collected ones for each of 4,096 buckets. The store says which keys have changed |
| A rebooted station was sent all roots | It sends its sums, and gets the retained roots and the buckets that differ |
| Every station fetched every collected log | Only the custodians of the root's hash do, 256 logs together, and a saved mark spares a restart the rest |
| Each collection walked every log | A whole log of a collected root gets a time that never comes, among the times that trees have |
| Each collection checked the signature of every run | They were checked when they were shelved. Listing runs' chunks was 44% of a profile after a restart |
| `keeps` walked a whole top tree and log for each root | Once for what the roots share |
| A new station held every witness's list whole | It names collected roots page by page. Four stations in one process took 1,074 MB before, and 637 after |

We chose an index in memory over a second list in the store. That list would spare a start one reading of the names, but
needs a migration, and a lost note in it could get a retained root collected.

Three stations in one process had 180,000 collected roots and 20,000 retained ones. These were written straight into
their stores, each with a log of one node and the same top tree, so **real roots would cost more to walk.**

| | Seconds, in two runs |
|---|---|
| A restart, until a call has ended | 0.04 to 0.44 |
| A reboot, until a call has ended | 1.7 and 2.4. One commit earlier, at a load of 200: 3.7 and 6.1 |
| Then until it is whole | 2.0 to 4.8; 14 the first time, without a mark |
| `gc`: the first; later ones | 9.4 and 28; 6.7 to 9.3 |
| A fourth station, until it is whole | 33 and 90 |

`TestCollectedRoots` counts the chunks that a collection and a reboot read, at two sizes.

**A miss:** adding a station after 5,000 real roots cost 5.6 times the CPU that it did after 500, and 4.9 times with the
first four changes. We had guessed that the logs were that cost. A later profile put it in runs: each of those roots has
one, a fourth station keeps three quarters of all, and each is verified and needs its base's log. With a retention of
2 s, every station also collects each second. It was not run again with the last three changes.

## Upkeep under load
`bench busy --records 122880`, with a retention of 20 s. At 36 calls a minute a collection took under 0.5 s, and the disks
grew by about 130 MB a minute, which we take to be the commits. At 150 a minute they reached 15 GB in four minutes.

We had guessed that roots were kept from expiring. They were not: about 40 were retained throughout. But a collection rests
four fifths of the time, so its length follows the store's size, and the next waits as long again. One station's took 1, 2,
4, 8 and 11 s in a row. So a collection stops resting after an eighth of the retention period.

**That change has no gain shown.** Mean MB of all disks, in five phases of about 50 s:

| Build | Calls a minute | MB |
|---|---|---|
| Without it, and with it, side by side | 115 to 120 after the first phase | 1,104, 3,725, 3,817, 3,632, 4,137; and 1,057, 3,480, 3,672, 3,671, 4,145 |
| Before all changes here, on five cores | 111 to 154 | 2,376, 6,413, 8,790, 9,898, 13,001 |
| With it, on five cores | Falling from 120 to 44 | 2,028, 6,042, 6,391, 3,901, 5,026 |

With processors to spare, both builds level off. The last run did too, but its calls fell as the machine's other load rose,
so it can't be compared with the one before, and doesn't show that the change costs calls nothing.

`all_copies` is never true under such a load. That is what it promises: the newest root is always still being copied. But
a pass also sat idle while the copier had the head, and then gave older roots 2 s. It sees to them meanwhile. That
change's gain was not measured by itself.

## `retire`
Six stations of one thread had 400,000 records. One boat synced 10,000 rows every 3 s, and another ten rows. The builds
ran side by side. Cells are the median and the worst sync in seconds, of 6 to 9 large ones and about 45 small ones.

| Build | Large: before | During | Small: before | During |
|---|---|---|---|---|
| Before all changes here | 0.49, 0.61 | 0.70, 0.80 | 0.04, 0.72 | 0.21, 0.61 |
| After, with a refill that also gives way between its batches | 0.42, 0.64 | 0.82, 0.98 | 0.04, 0.39 | 0.21, 0.66 |

So nothing was gained, and this size doesn't show the worst call of [2 million records](changing-the-roster.md). In a
profile of one custodian, 29% went on hashing its segments for `holds`, and nothing else of custody's was over 6%. That work
doesn't yield at each node, as a refill does. It is what to try next.

## What still follows age
[The entry on repair passes](repair-passes.md#what-still-follows-age-or-size) has the list, and what became of the misses here.
