# What stands between the new engine and a call of 25 s

**Everything here is modelled unless it says measured.** The engine alone takes the slowest of 100 calls from 75 s to 64. Five changes that keep today's epochs
take it to 40. **25 s also needs `sync FILTERS`, and either twice the CPU or no tunnel.** Nothing that was tried gets there on the test machines.

## The model
`make capacity` gives 57 / 64 s (median / slowest) for the burst that measured 60 / 83. With the tunnel's 60 ms a MB, the measured 6.2 s query, own costs times 1.3 and
cheaper covers, it gives 67 / 75. That fit is used below. **Its tail is still 9% short.** The engine is taken to build 2.3 times cheaper for surveys and 4 for scattered calls,
and to copy 76 MB a call a copy. Folding is free. Loss is only a smaller window, and a query is a fixed time.

## 1. The burst
With the engine, the slowest call spends 16 s uploading, 12 queueing, 24 in its epoch, 5.5 on the rebase and vote, and 6 on its query.
The mean station is 43% busy and the busiest 78%. A call costs the station that takes it about 6 s of CPU. Some get three or four, and every barrier waits for those.

No remedy of ours gains over 4 s alone, as the next bound is close behind. Figures are means of three fleets, which differ by about 3 s either way.

| The engine, and one change | Slowest, s |
|---|---|
| None | 64 |
| One large call a station; a sequencer 10 times cheaper | 60; 60 |
| Cheap pulls; a small vote | 61; 61 |
| Standing owners; with documents begun during the upload | 63; 62 |
| Queries straight to custodians (CPU only; [measured](../../gather-or-direct.md), the hop is a draw) | 63 |
| Waiting 11 s to cut; cutting as soon as possible | 63; 64 |
| Splits stay; shares by true speed | 64; 65 |
| Standing owners and an epoch every 4 s; epochs of 25 calls | 68; **91** |
| Backup tasks for a stage's last tenth | **71** |
| Stream windows 4 times larger; smaller | 65; 71 |
| For comparison: equal machines; no tunnel | 59; 50 |

Together they add up:

| Step, cumulative | Slowest, s |
|---|---|
| 1. A station with a large call sends the next boat elsewhere, relays one copy at first, and gathers no queries | 59 |
| 2. Listing and assembling cost the sequencer a tenth (**assumed,** not designed) | 52 |
| 3. Rows go on standing streams, at 0.5 ms a pair in place of 3.5 (**assumed**) | 48 |
| 4. The vote has only the root and log. A call's station fetches its own paths, and the top tree follows | 42 |
| 5. Shares by speed, and splits stay. This is **R** | **40** |
| R with `FILTERS` (2 s after the root, assumed) | 35 |
| That with no tunnel; with cores twice as fast; with both | **26; 25;** 21 |
| The engine with `FILTERS` and such cores, without R | 38 |

Step 4 returns a root whose top nodes are on one disk, so replay must cover them. Its gain may be overstated, as the model's broadcast doesn't stream.

**Don't build a continuous pipeline.** Standing owners, both shuffles during the upload and an epoch every 3 s give 41 s against R's 40, and are far worse under steady load.
Smaller epochs change nearly as many segments each.

| Ten minutes of calls, median / slowest, s (one fleet) | 100 a minute | 200 a minute |
|---|---|---|
| Today | 152 / 239, growing | |
| The engine | 75 / 126 | 229 / 558, growing |
| R | **32 / 43** | **48 / 64** |
| R, but splits move | | 89 / 165, growing |
| R, copies only in idle time | | 42 / 53, but they lag by 240 s |
| R with a fourth copy | 34 / 45 | 67 / 100, growing |
| That with `FILTERS`, and cores twice as fast; or no tunnel | | **24 / 30;** 24 / 31 |
| The pipeline | 48 / 70 | 133 / 229, growing |

So under steady load the bound is the bytes of copies.

## 2. Placement
250 stations in four sites. 48,000 segments double in size, evenly or with a hot species, bay and date. Pairs are even / hot.

| Where a split goes | Bytes sent for a new 100-byte entry | Fullest station | A join copies, shares |
|---|---|---|---|
| By its anchor's hash (today) | 477 | 1.18 / 1.20 | 4.7 |
| By a pinned root | 200 | 1.24 / **1.57** | 4.7 |
| The same, pinned again at each 25% of growth | 499 | 1.18 / 1.20 | 4.7 |
| A directory, three copies | 200 / 207 | 1.03 / 1.05 | 1, by construction |
| **A directory, four copies** | **300 / 312** | **1.03 / 1.06** | 1, by construction |

| Chance of a stall, % | 2% down | 5% | 10% | A site | A site and 2% | Disk |
|---|---|---|---|---|---|---|
| 312 groups of 3 (today) | 0.13 | 3.3 | 24.6 | 0 | 12.6 | 3 |
| 83 disjoint groups of 3 | 0.03 | 1.0 | 7.2 | 0 | 3.6 | 3 |
| Two copies and a 4+2 code | 0 | 0.09 | 3.4 | 0 | 21.7 | 3.5 |
| 312 groups of 4 | 0.001 | 0.13 | 2.4 | 0 | 0.27 | 4 |
| **124 groups of 4** | 0 | 0.05 | **1.0** | 0 | 0.12 | 4 |
| 62 disjoint groups of 4 | 0 | 0.03 | 0.5 | 0 | 0.06 | 4 |

A log-only fourth copy can't build or serve without a base, so it prevents no stall (reasoned).

**Recommended: a directory, and 124 groups of four, one station from each site.** A split stays, unless its group is 5% over the mean. That saves more bytes than the fourth copy adds.
Each station is in two groups, which costs a burst nothing; disjoint ones cost 2.6 s (both modelled with groups of three).
Build the directory first. The fourth copy costs a third more disk, and the test machines can't bear it at 200 calls a minute.

The price is that placement becomes state: a byte for each segment, outside the root's hash, kept by the witnesses. After a partition, the survey of holders would have to reconcile it. That is not designed.

## 3. Silent and slow stations
Separate **benching** a station, which is quick and cheap, from declaring it down, which keeps today's 15 s of slack.

1. Each station sends a beat twice a second, on a connection of its own, with the work it has done and whether more waits.
2. The sequencer benches one that is silent for 2 s, or for 2 s works at under a quarter of the median rate. Other custodians take its shares, as they do a lost one's. Its own results still count.
3. Benching starts no search, replay, repair or election. Searches and repeated work fed [the collapse](../../large-fleet.md).
4. **At most 2% are benched at once,** the worst first. The sequencer counts no time in which it was late itself.

| One fault in a burst under R, at three moments | The slowest call takes longer by, s |
|---|---|
| Silent, noticed after 20 s (today) | 14 to 16 |
| 10 times slower, today's rules; with backup tasks (two moments) | up to 22; 20 to 21 |
| Either, benched after 2 s | **1 to 3** |
| Silent, and four healthy stations benched by mistake | **3 to 5** |
| Silent, and 24 by mistake | 5 to 11 |

The cap bounds the cost of a bad detector. With `FILTERS` and faster cores, one silent station and four mistakes give 26 to 29 s.
Backups fail, we infer, because the others still wait for the slow station's rows.

**The detector was not modelled,** only its verdict, as today's loss of a station. The victim had no boats and was no witness, and its old segments were always to be had elsewhere.
The model can't show the collapse, so this needs a real fleet. A silent sequencer, or a whole site, still costs over 20 s.

**With a whole group down, stop halving** (reasoned). A survey call changes about 3,300 segments, so one in 40,000 misses a given group. When the listing shows a segment whose custodians are all down,
hold that large epoch, tell its calls `Waiting`, and resume when one returns. Go on halving only small epochs, and wrong sums.

## 4. Published figures
These are from excerpts of the sources. Those marked * were read in others' copies or summaries.

| Work | Figure | Source |
|---|---|---|
| NOMT | 50,000 updates among 134 million in 1.15 s, of which the commit takes 0.43. 25,000 transfers/s among a billion, on 16 cores | rob.tech/blog/introducing-nomt; rph.eth.limo/blog/nomt-1.0-preview |
| QMDB | 2.28 million updates/s on an i8g.metal-24xl: about 24,000 a core, if it has 96 | arXiv 2501.05262* |
| Dolt 2.3.1, merging with three indexes | 15,600 survey or 3,900 scattered edits a CPU-second. Tidewater: 43,000 or 6,300 | [Measured](../../../docs/speed.md) |
| Aurora | Shipping only the log: 35 times the transactions, with 7.7 times fewer I/Os each | SIGMOD 2017* |
| Neon; Socrates | A replicated log, from which pages are made later. No figure was found, nor any for Firewood | dbdb.io/db/neon; SIGMOD 2019* |
| Copysets | Chance of loss in a power cut of 5,000 nodes: 99.99% to 0.15% | ATC 2013* |
| Backup tasks; hedging | A sort takes 44% longer without. p99.9 from 1,800 to 74 ms, for 2% more requests | MapReduce*; The Tail at Scale* |
| Lifeguard | 50 times fewer false suspicions | hashicorp.com/blog/making-gossip-more-robust-with-lifeguard |

What other systems' users ask for, unranked, as votes could not be seen. Tidewater's documents offer none of the first four.

| Request | Where |
|---|---|
| Access by record, which here would hide the positions of protected species | apache/couchdb#1524, #4673 |
| Encryption on disk | powersync-js#350, powersync-kotlin#327 |
| A peer in the browser | n0-computer/iroh#2799, iroh-docs#75 |
| Purging one record for good, though mostly to save space | apache/pouchdb#802, #4987 |
| Partial clones, which Tidewater has | dolthub/dolt#7554 |

Nothing of use was found for Hyperbee, Autobase or Willow.

## To repeat
`whatif.patch`, on `5e6d719c`, is for experiments only. `results.txt` has all runs.

    git apply whatif.patch && go build -o cap ./test/sim/capacity
    python3 runs.py ./cap log 1,2,3 < ladder.txt && python3 show.py log    # or singles, steady, faults
    git apply placement.patch && go test ./internal/member -run PlacementOptions -v
