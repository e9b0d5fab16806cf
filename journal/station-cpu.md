# A station's CPU for each leaf

In a burst, a port call waits for station CPU. `perf` on the stations showed about 45% of it in `internal/chunk`: looking
chunks up, compressing, searching for deltas and decompressing. `prolly`'s and `index`'s own code was too little to matter,
and they are unchanged. [storage.md](storage.md) has the design that this started from, and
[scattered-edits.md](scattered-edits.md) what later replaced the cache and its proofs.

The machine was shared, under a load average of 30-70 on 32 cores, without hardware counters. Runs of much the same code
differed by 20% in CPU time, so each pair below ran side by side. Each is a single run: trust bytes and shares more than seconds.

## Result

    portcall -records 2000000 -stations 3 -boats 2 -procs 1 -station-rtt 0 -earlier 30 -profile scattered   # or survey

The two binaries differed only in `internal/chunk`. Figures are for both calls on all stations.

| | scattered, before | after | survey, before | after |
|---|---|---|---|---|
| CPU, s | 96.0 | 68.1 | 38.3 | 31.7 |
| sent, MB | 1,911 | 1,422 | 819 | 770 |
| peak memory, MiB | 609 | 595 | 579 | 568 |
| share: lookups | 13.6% | 6.2% | 6.9% | 2.2% |
| Pebble's compactions | 3.2% | 1.5% | 1.7% | |
| compressing | 13.2% | 11.3% | 13.5% | 12.1% |
| delta search | 8.7% | 4.4% | 6.9% | 2.8% |
| decompressing | 8.2% | 10.3% | 6.1% | 4.8% |

## What was kept

**A cache of locations in front of Pebble.** `Has` of a held chunk fell from 2.4 µs to 0.13, and `PutFrame` of a delta from
5.9 to 2.8 (`go test ./internal/chunk -run '^$' -bench Steps -cpu 1`). It grows with use to a million slots, 48 MiB, and
Pebble's block cache shrank from 24 MiB to 8. *Costs:* that memory stays when the station is idle; peaks don't show it,
as the collector's limit sets them. Putting a tiny new chunk takes 3.2 µs, not 2.4 (`-bench LargeIndex`). After a restart,
one writer spends about a second filling the cache. If the store has more chunks than slots it is filled with dead ones
as much as live ones: restarted stations with about 1.1 million chunks still spent 9-10% of their first burst in Pebble, against 2.7% without a restart.

Wrong first version: the bucket came from a key's leading bits. The fill reads keys in order, so they crowded into a few
buckets, the table never looked full enough to grow, and Pebble kept 11-16%. A test now adds keys in order.

**Deltas on the predecessor, up to four deep.** Deltas had been cumulative on the last whole version. In a sample of
what stations packed in a scattered run, accepted deltas averaged 750-1,820 bytes by range, and would have been 300-720 on the
predecessor. The sample was one chunk in 21 with its `like`, written out by a throwaway patch to `pack`.
With `-bench Rewrite`, a new row writes 381 bytes instead of 734, and a field 223 instead of 305. *Costs:* a read takes up to five
records instead of two, which will be felt most on a cold disk (not measured); a live chunk's frames may take twice its compressed size,
not 1.5 times; and `Collect` makes up to three more passes over the index. Four is reasoned, not tuned.

**Proofs.** A longer chain means more lookups for each delta that a custodian is shipped, since its base must be held.
So the cache remembers that a chain was intact, until anything is found damaged or is collected. Its gain was not
isolated: it shows only from a leaf's second rewrite in a process, and the restarted fleet that it was tried on showed none.

**A cheaper delta search.** It skips the common ends, indexes only the 2 KiB around what lies between, and keeps a tag
in each slot so that a miss doesn't touch the base. On the sample, indexing all of the base saves 0.8% of the bytes; no margin costs 3%.

**Small things.** zstd's decoder needs 32 spare bytes for its fast path and had 16. A station lets six checkpoints gather
before Pebble merges them; on a boat that slowed `Open` from 1.7 ms to 2.9, so boats keep two. The Bloom filter has four
keys a word, not six. `Collect` no longer looks up each chunk that it drops.

## What was not

Codecs, on leaves of the sample that were stored whole (11.5 KB). Times are the best of six, and still noisy.

| | scattered: bytes | µs | survey: bytes | µs | decode, µs |
|---|---|---|---|---|---|
| zstd, fastest (kept) | 5,448 | 53 | 4,288 | 50 | 17-23 |
| zstd without entropy coding | 6,942 | 50 | 5,320 | 50 | 11 |
| S2 | 7,174 | 19 | 5,622 | 17 | 7-10 |
| S2, then Huffman | 5,769 | 45 | 4,673 | 30 | |
| MinLZ, fastest | 7,245 | 17 | 5,567 | 10 | |
| MinLZ, then Huffman | 5,814 | 33 | 4,631 | 30 | |

S2 would save an estimated 15% of a station's CPU, for 31% more bytes in every whole leaf, on disk and shipped. A scattered call now takes 34
CPU-seconds and 28 seconds of a 200 Mbit/s link, summed over stations, so on one-core stations that only moves the bottleneck.
With more bandwidth than that for each core, S2 is the next thing to try.

- **Striding through unmatched bytes** in the delta search saved up to a third of its time, for 4-15% more bytes.
- **Starting writeback** every 2 MiB (`sync_file_range`) cut the fsync after 32 MiB from 6 ms to 2 on this disk: not worth the code here.
- **The scheduler's 9%** on 32 cores was idle threads looking for work. All mutexes together were 1.1%.
- Not tried: a dictionary, and compressing a delta's literals.

What is left is spread thin: SHA-256 5-9% (each leaf is checked when read and hashed when written), copying 6%, spilling sheets 4-8%, allocation 4-6%.

## Sixteen workers kept four cores busy
Merging two scattered commits of 200,000 edits at 8 million records used a flat 4.0 cores of 32. No profile of CPU shows that;
stack dumps did, with most workers waiting for the appender's lock. Each `Put` held it for about a microsecond, but also waited
under it for the index's read-write lock, and waking a sleeping thread costs far more than that on a virtual machine. So they queued.

Now the chunk index has a lock of its own, both locks try for a while before they sleep, and the backlog is read without either.
The merge went from 29 and 32 s to 20 s, for 11% more CPU. A burst of 16 calls at 3 stations went from 35.7 s to 30.4 and 32.7 s.
These are single runs on a shared machine, and the burst also gained from an fsync in the background every 8 MiB, which was not timed apart.

It still reaches only 8 cores. What waits now is Pebble's block cache, for a store too large for the table in front of it.
Four times the cache changed nothing (10.6 s against 10.4 and 10.7).

## A second look, with epochs: cheaper checks, and a flat profile
The aim was a call that costs a fleet 1.5 times one thread's CPU until its root is known, and 3 times in all. Checking shipped
frames became three to six times cheaper. **The rest gained only 4 to 7%**, and one thread gained as much, so the ratios hardly moved.

    portcall -records 800000 -edits 200000 -stations 4 -boats 2 -procs 1 -station-rtt 0 -results 2000 -earlier 10 -up 50 -down 200 -loss 0 -rtt 20ms
    GOMAXPROCS=1 corebench -records 800000 -edits 200000 merge       # scattered: -records 700000 -edits 35000, in both

The builds ran side by side, three times, under a load average of 40 on 32 cores. `portcall` was paused before and after the calls until the stations
were quiet. Copies and checks are what `perf` found in shipping and storing frames, and in `checkArrivals`; the copies' share of TLS and the kernel is not taken out.

| CPU, s | survey, `a6994b8` | after | scattered, `a6994b8` | after |
|---|---|---|---|---|
| Two calls, on all stations | 19.3, 21.6, 21.7 | 18.3, 22.4, 19.6 | 12.1, 11.9, 11.5 | 11.5, 10.7, 10.8 |
| of which copies | 4.9, 5.3, 5.0 | 4.8, 5.8, 5.1 | 2.7, 2.8, 2.6 | 2.7, 2.5, 2.6 |
| Their checks, afterwards | 1.6, 1.9, 2.0 | 0.8, 0.6, 0.7 | 3.0, 2.9, 2.0 | 0.6, 0.4, 0.4 |
| One call on one thread, six times | 4.3-5.0 | 3.9-4.5 | 2.9-3.4 | 2.4-3.0 |
| **Fleet over thread:** without copies; with them; with checks | 1.7; 2.3; 2.5 | 1.7; 2.4; 2.4 | 1.4; 1.8; 2.2 | 1.5; 2.0; 2.1 |
| The same, over the older build's thread | | 1.6; 2.2; 2.2 | | 1.3; 1.7; 1.8 |
| Loading those records | 40, 42, 39 | 38, 41, 37 | 22, 24, 23 | 21, 20, 23 |
| Peak memory in the calls, MiB | 514-544 | 543-550 | 293-339 | 246-327 |

Bytes between stations are the same, and disk writes 3 to 4% fewer. Two published files were each repeated to 200,000 records, and a twelfth of those corrected on one thread.
That took Argos 1.29-1.44 s before and 1.23-1.27 after. The North Sea benthos, whose leaves are zstd's, gained nothing: 1.54-1.74 and 1.60-1.77. Their folders are the same size.
When 20 boats loaded 1.2 million records into 6 stations with `tools/scale`, the stations used 89 s before and 82 after, in one pair of runs. All the gain was in the checks, 18.5 s against 9.9.

### Checking what is shipped
A receiver read every frame: it decoded the whole leaf under a delta of 300 bytes, and hashed the result. Both receivers did, and only when idle, so a busy station checked nothing.
[format.md](../docs/format.md#what-is-checked-when) lists what is now checked when. These are the ways in which a delta can be wrong:

| Cause | Found by |
|---|---|
| The search for deltas, or the joining of them, fails on a rare input | Its maker, who now applies it and compares. That takes 0.8% of a call's CPU. Before, the wrong delta could have been on all three disks first |
| A flipped bit between the builder's bundle and the receiver's | The bundle's new checksum |
| A fault that recurs, such as a stale base, or a station that sends garbage | The sample of one in 32, after which every delta is read |
| A single wrong delta among thousands, from a station that lies, or from a bit that flips just before or after the bundle | **Usually only the next read, or the scrub within a day.** Before, the next idle moment. It is never served |

Whole frames are all still read, as trying one costs its maker half as much again as packing it. They are most of what is left for survey calls.
Reasoned, not built: a faster hash would save only a quarter, as decoding is the larger part. Letting each receiver check half would save half, and needs them to tell each other.

### What else was kept
| Change | Gain |
|---|---|
| The unpacker is one loop with its offsets in registers, and short copies don't call `copy` | A leaf: 10.7 µs to 7.0 (survey), 7.2 to 5.0 (Argos). A first try that only replaced the copies gained a tenth |
| The packer compares and spells a word at a time | 19.1 µs to 16.0, and 11.9 to 10.4. On 30,000 odd inputs, and damaged copies of their streams, both directions gave just what the old code did |
| The external sort holds a record once for its three indexes, and keeps a full buffer while there is room | Sorting went from 2.6 s to 2.1 in one pair of runs. It is why peak memory is nearer the collector's limit |
| The tree editor copies runs of untouched children | With one edit in 4,096 entries, 26-30 µs an edit to 18-22 (`-bench SparseEdits`, without a store) |

### What lost
- **S2 and then Huffman for links,** in place of zstd, which is the largest single cost (18% of a survey call, copies included). On generated leaves it took
  68 ms for 132, and left 8.3 MB for 7.4. That is 67 ms a MB on a machine slowed by its load, about [what a MB is worth](station-bytes.md).
- **A better format for rows.** Of 83 bytes a packed row, 52 are noise that no compressor gains on, so there is little to win. It was not tried.
- **Profile-guided optimization** gained 0 to 4% in two pairs of runs, and its build took four and a half minutes of CPU.
- **`GOGC`.** Collecting garbage is 0.4% of a call, but allocating, and touching new pages, is 8%. At 400, 100 and 50 two calls took 21.0, 20.8 and 21.1 s,
  and stations peaked at 432, 275 and 238 MiB. So 100 would save memory for nothing, but no CPU.
- **Go's monitor thread** wakes every 20 µs on a busy station, and is 2 to 6% of the profile. A timer slack of 1 ms gained nothing in three pairs.
- **Giving up sooner on a delta.** Five sixths of the search's time goes on deltas that are kept.
- We expected the tree editor to be a third of a sparse call. Its own code was under a tenth. The time is in finding, reading, decoding and hashing old nodes.

What bounds the ratio is moving rows. Packing, compressing and unpacking them, which one thread never does, was 15% of a survey call, or a third of that thread's whole time.
