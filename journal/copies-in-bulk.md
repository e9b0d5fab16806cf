# What a burst costs after its root

*This describes [a trial](trials/faster-calls.md) whose code is not in the product.*

**Problem.** At `d98252e2` nearly half of a burst's station CPU came after the root. In a profile of `burst` with 100 s in all, receiving copies
took 13.4 s, serving them 9.8, checking them in idle spells 8.7, pings 2.7, and decoding commits a second time 2.6.

Figures are single runs in memory, at a load average of 20 to 140 on 32 cores, while other parts of the engine changed too.
So they come from profiles, function by function. "Sparse" and "scattered" are those bursts on six stations with 1.5 million records.
**Halving the CPU after the root was not reached.** What is left is flat.

## What each change gained
| Change | Before | After |
|---|---|---|
| The leaves of a segment are looked up 48 at a time | Sparse: 5.2 s of 19 | 1.9 |
| Frames are hashed side by side | Survey, for a call: hashing 0.32 s; the whole idle check 1.09 | 0.09; 0.59, with the row above |
| A custodian doesn't decode a large run again | 0.32 s a call | Not in the profile |
| A bundle leaves out the half of each hash that its offer has sent | | 16 bytes a node: 6% of sparse copies and 2.5% of scattered ones, by a count of frames |
| Inner nodes go as shortcuts, as their new children's hashes are in the bundle anyway | 7.8 MB whole, of about 180 | Estimated at 2% of scattered copies |
| Deltas come with the nodes of a skipped version that they rest on | With [early epochs](early-epochs.md), 63,000 of 255,000 nodes lacked their bases | Not measured by itself |
| Waiting streams poll at the same moments, and less often after half a second | | Not measured by itself |

**The idle check stays whole.** It is [promise 48](../tools/checker/PROMISES.md), and [came back](bugs/breaking-the-store.md) because a frame that goes wrong in
its builder is wrong in every copy. Sharing the frames out between two custodians would halve it, but would miss a fault in a receiver's own memory.

**Large runs.** A run that a station relays is shelved on that station's word. A large one is relayed to only two custodians, and the third
fetched it and decoded every edit. It takes the same word, and still checks the hashes, the signature, the author, and the description against the signed chunk.

## Where the bytes are
Stored megabytes that two scattered calls of 150,000 edits had nine stations offer to each other:

| | Whole frames | Deltas |
|---|---|---|
| What builders wrote | 184 | 393 |
| Found by comparing trees | 4 | 7 |
| **Keys of which the asker had no older version** | **73** | **7** |

We take the last row for segments that joined a neighbour in another group, when a correction moved their anchor. Moving the smaller of the two would
halve it, but an anchor's home can't change. Of one copy of the 184, 48 MB are leaves of new rows only. Deltas that start a chain afresh could save just 1.4.

## The coding again
The bundles of two scattered calls, 264 MB, were taken apart. Cells are MB, and ms to compress.

| Column, MB | zstd's fastest, as taken | Its default | Huffman | S2 and Huffman |
|---|---|---|---|---|
| Deltas' text, 151 | 63.5, 1,290 | 60.5, 2,410 | 120.7, 300 | 71.8, 490 |
| Deltas' numbers, 31 | 23.7, 270 | 23.6, 420 | 23.4, 100 | 24.0, 140 |
| Whole leaves' steps and text, 78 | 30.5, 740 | 29.2, 1,200 | 51.7, 170 | 34.4, 300 |

S2 and Huffman would save 1.4 s, for 12 MB that are sent twice. At [45 to 60 ms a megabyte](copies.md#the-coding) that is about even, and the bytes miss their target too. Nothing was changed.

## Calls during `retire`
Seven stations of one thread had 600,000 records. One boat synced 10,000 rows every 3 s, and another ten rows. Cells are the median sync during `retire` over that before it.

| Upkeep | Runs | Large | Small | `retire` took, s |
|---|---|---|---|---|
| Yields at each node | 3 | 1.5 to 1.6 | 3.3 to 6.5 | 5 to 6 |
| All of it rests together, for half of every 2 ms | 3 | 1.4 to 1.5 | 2.9 to 3.1 | 9 to 13 |
| And yields while it looks through the store | 4 | 1.2 to 1.5 | 1.9 to 4.2 | 7 to 10 |
| Rests for two thirds | 6 | 1.0 to 1.6 | 1.1 to 1.8 | 21 to 35 |
| But only at the new custodians of the retiring station's segments | 6 | 1.2 to 1.9 | 1.6 to 4.2 | 25 to 38 |
| At every station that it asks anything of: **taken** | 3 | 1.2 to 1.3 | 1.8 | 26 to 37 |

Yielding was not enough, as Go polls the network only when nothing can run, or every 10 ms. The price is a `retire` about five times as long on a busy fleet of single cores.
So upkeep rests like that only while a station retires, when no copy is lacking. The worst small call still took 1.9 to 3.2 times the worst before.

## A new station among many collected roots
[The ratio](repair-passes.md#a-new-station-among-many-collected-roots) had been about 1.8 in some runs and 4.5 in others, which we had put down to the machine's load.
The cheap runs also receive 13 to 15 MB, and the dear ones 21 to 29. All 5,000 runs of commits are one writer's, and a fourth station is that writer's custodian three times in four, which would explain it.

- Each run cost two requests. They are fetched 256 at a time.
- Every tight collection rewrote the newest pack, as its metadata counted as unused. That was 45% of a collection. What was moved there counts as used.

A dear run then gave **2.7, so the target of 2 is missed.** Its 6.4 s are flat: collections 0.8, listing and fetching runs and logs 0.9, the others going through their shares again 0.5, signatures 0.4.
