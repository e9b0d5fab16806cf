# What a collection costs, and how much disk it leaves

All figures are from real processes on one machine, whose load was one to four times its cores. The two builds ran side by side, and the last root was verified each time.

## A collection walked every retained root
On one station with 100,000 records and 20 corrections a root, `gc` took 1.2 CPU-seconds at 250 roots, 4.5 at 1,000 and 12.4 at 2,000. Four fifths
of that was walking old segments and top trees. A collection that released anything then set off a full repair pass, which walked the top trees again.

**Each node now expires with the newest root that has it.** A collection notes that time for the nodes of the station's share, and the next keeps
them without looking under them (`custody/expiry.go` says why that is safe). The times are in memory: 20 bytes a chunk, for at most four million chunks. Whatever
has none is walked as before, so they can only save work. The repair pass afterwards checks only roots that the collection did not know.
The bases of deltas are found in one pass over the index, and not in one for each link of a chain.

With the times alone, that `gc` at 2,000 roots took 1.7 s in place of 10.4, by the clock. With all three changes, `steadyload --records 50000 --edits 200 --calls 360 --retention 720h --gc`
gave these CPU seconds for a `gc` on each of four stations, one run each. Every one but the last two has 30 new roots to walk.

| Roots retained | 60 | 120 | 180 | 240 | 300 | 360 | again | again |
|---|---|---|---|---|---|---|---|---|
| `a6994b8` | 2.2 | 5.9 | 7.0 | 7.9 | 9.7 | 13.2 | 8.9 | 9.9 |
| Now | 2.4 | 1.5 | 2.3 | 2.1 | 2.9 | 5.0 | 4.3 | 3.6 |

Two readings between these, at 210 and 270 roots, were 4.5 and 10.0 for the new build. We did not find out whether that was the machine.

**The target, a cost that doesn't grow with the roots retained, is missed.** It is two fifths of what it was or less, but it grows. A collection still reads every row of the index
three or four times, every mark three times, and each root's name, chunk and log. The first after a start or a change of roster walks everything.

| Only reasoned | Trouble |
|---|---|
| Lists of what each root made obsolete, as in ZFS | An old leaf is usually the base of a newer delta, and only a pass over the index shows that. It needs counts of references on disk |
| Keep all that was put during the retention period, and walk only the oldest root | That keeps the cache and handed-over runs for 30 days too |

## Steady corrections
The same command with `--retention 10s` and no `--gc`. The disk levels off, as it did before, and 2.5 MB of commits were uploaded.

| Calls | 0 | 60 | 120 | 180 | 240 | 300 | 360 | 40 s later | CPU seconds to call 360 |
|---|---|---|---|---|---|---|---|---|---|
| MB, `a6994b8` | 87 | 145 | 161 | 208 | 211 | 216 | 204 | 152 | 117 |
| MB, now | 89 | 143 | 155 | 166 | 162 | 204 | 179 | 130 | 114 |

## Disk during a load of random ids
The target is at most twice what the last root needs, for 20 million records in 20 steps with `--retention 1m`. Their three copies would need 44 GB, so **we scaled
down to one million**, and kept the pace: `loaddisk --profile scattered --records 1000000 --retention 1m --pace 10s`. A step every 10 s is what 100,000 records a second
would be at full size. What the last root needs is taken to be the 2,194 MB of the same load in one step, commits included.

| Peak against that need | A step every 10 s | Stations' CPU seconds | Every 20 s |
|---|---|---|---|
| `a6994b8` | 2.00, 2.07, 1.82, 1.91 | 299-314 | 1.72 |
| Collecting after a sixteenth of growth, up to eight times in a retention period | 2.13, 1.92, 2.10, 1.89, 1.86 | 334-345 | 1.81 |
| And rewriting a pack once a seventh is unused, not a third (kept) | 1.90, 1.92, 1.80, 1.90 | 289-338 | 1.66 |

With the default retention nothing expires, and the peak was 2.49 times the need, which would be 109 GB at full size.

We expected much from collecting more often, and got nothing that the noise didn't hide. A count of one station's 1,010 MB at the last step shows why. The seven or so
retained roots had 683, the bases of their deltas and the cache 179, and young chunks 10. That leaves 138 for the index and unused parts of packs, which is all that a collection can
change. So the margin is thin, and a faster load would miss the target. The next gain would be in deltas, whose new rows are stored uncompressed.

Tight packs cost up to three times the rewriting, so they are only for a retention under ten minutes.

## A full disk
A station that lacked the top tree of a retained root fetched it into its store in order to list the segments, so on a full disk every collection failed. It now
borrows those nodes, as a query does. If no station has that top tree, [it leaves the root out](bugs/a-full-station-cannot-collect.md).
