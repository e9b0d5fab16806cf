# Scattered edits: an index of our own, and a codec that lost

Six boats with scattered edits rewrite well over half of the leaves of 20 million records in one round. [station-cpu.md](station-cpu.md)
had left about 130 µs a leaf. `perf` on `tidewater merge` at 10 million records, and on four stations in a burst, showed where:

| Share of CPU at `d04e049` or just before | Settling on one peer | Merging by diff | Stations |
|---|---|---|---|
| Finding chunks | 20% | 32% | 5%, and 2% for Pebble's compactions |
| Decompressing | 18% | 17% | 16% |
| SHA-256 | 15% | 10% | 15% |
| Allocating, before the cache misses that new memory brings | 5% | 6% | 7% |
| Compressing; searching for deltas | 5%; 4% | 1%; 1% | 5%; 4% |

The stations' stores fitted the cache in front of Pebble, and the one peer's didn't. The first two columns are of a build with cgo, which Pebble allocates through.

## Result
On an otherwise idle machine, one run each. Other changes lie between these commits too.

    taskset -c 0-4 sidebyside --binary BUILD --records 10000000 --profile P
    portcall --binary BUILD --profile scattered --records 20000000 --stations 16 --earlier 3000 --boats 6 --small 10

| `tidewater merge` on 5 cores | `d04e049` | `4f3ffb8` |
|---|---|---|
| survey | 3.65 s, 12.1 s of CPU | 2.09 s, 8.6 s |
| scattered | 26.6 s, 93.9 s of CPU | 10.8 s, 49.4 s |

| Bursts, one after the other on one fleet | First, `fe4475f` | Second, `fe4475f` | Third, `d04e049` |
|---|---|---|---|
| Worst call; less 1.5 F, s | 37.4; 10.7 | 43.3; 17.0 | 57.1; 30.7 |
| Documents; indexes, s | 5.4; 12.7 | 6.4; 17.7 | 9.6; 29.3 |
| Station CPU, s | 487 | 573 | 1,032 |
| Disk written, MB | 7,890 | 8,684 | 8,879 |
| The machine's wait for its host's processors, s, in the whole run | 323 | 135 | 2 |

The third is no fair baseline: each burst leaves more deltas for the next to read, and the older build had to make its index anew.
A tenth of the first's CPU is stations checking what they were shipped, after the round.

## What was kept
**Lists instead of Pebble** ([format.md](../internal/store/chunk/doc.go)). A general store must compare keys on the way down each
level. Ours are hashes, so their bits can say where a row is. The cache, its proofs and the Bloom filter went too. So did the pass
over the whole index that filled them, which was 12% of a survey merge, on one core: part of why the command was slower than
the same merge in a warm process. Finding chunks fell from 32% of a scattered merge to 13% of a far smaller total.
*Costs:* 59 bytes of disk a chunk, where Pebble took 40 to 70; one writer merges lists while the others run ahead by at most a checkpoint; and a dropped
chunk's rows stay until the oldest list is merged. On a station whose store fitted the old cache there is **no gain**: lookups
are 10% of its CPU, nearly all of it waiting for memory.

**Leaves are rewritten in memory that is reused.** A store lends a chunk into a `Room`, and a `Sink` copies what it keeps.
Allocation fell from 7% of a station's CPU to 3%.

**A new leaf is hashed from its first change.** Checking the old leaf notes SHA-256's state at every KiB, and the new one resumes
from the last that they share. Every byte that is read is still checked. Hashing new leaves takes about three quarters of what checking the old ones does.

**Frames are shipped 96 KiB to a message**, not one each.

**A builder starts before its rows have all arrived.** In the first burst above, builders waited 0.4 to 1.2 s for edits and 2.0 to
2.5 s for index rows. Sources send in key order, so a segment can be built once all have passed it. The time saved has not been measured alone.

## A codec that knows rows: built, and removed
Compression both ways was a fifth of the CPU, and a stored leaf is twice the size of the same leaf on a boat's link. `568afe5` cuts
a leaf into fields, recalls those that a column has held before, and packs new text in four or six bits a character, with no
search and no entropy coder. We expected it to read in a third of zstd's time.

    go run ./tools/downlink -codecs stored -results 30000 [-profile scattered] [FILE...]

| Bytes a record; µs to pack / unpack, each with a SHA-256 | zstd | `568afe5` |
|---|---|---|
| scattered, cell | 149; 1.84 / 0.76 | 127; 1.33 / 0.81 |
| scattered, documents | 206; 2.71 / 0.92 | 192; 1.68 / 0.87 |
| survey, cell | 126 | 113 |
| argos, cell | 52 | 60 |
| nsbs, cell (it fell back to zstd) | 47 | 47 |
| hakai, cell | 40 | 50 |
| edna, cell | 146 | 172 |

The machine was too busy for the other rows' times to mean much. It read no faster: 700 cells a leaf in Go cost what zstd's
assembly does. And it saved a tenth on generated records only to **lose a fifth on three of the four published files**, whose
fields repeat parts of each other in ways that only a search finds. It was tuned to the generator without our meaning to.

## Loading 20 million random ids
Each round of such a load leaves a whole old tree. `portcall` now has one station import everything, and then hand it out: 343 s,
and 61 GB on all disks. So the first burst meets leaves that are nearly all whole, which flatters it; see the second.

The next load filled the disk. The first stations to join went on fetching what had been their share when there were only two or
three: up to 7.6 GB, where 2.9 were due. A station now starts over when the roster changes (`8015b57`).

## What is left
- A burst writes 8 GB in under 20 s, and this disk takes 500 to 700 MB/s. On one machine the disk is nearly as tight as the processors.
- Of the nodes that 600,000 edits wrote into 10 million records, 6% were whole, and they were 41% of the bytes. A leaf whose
  boundary has moved is made of two old ones, and a delta has one base. Not tried: two bases, or choosing the larger part.
- Import gained nothing. An eighth of its CPU is merging scratch files a second time.
- Ruled out by arithmetic only: leaves of 16, which would have a quarter fewer bytes to decode in such a burst, and a third more chunks to find and ship.
