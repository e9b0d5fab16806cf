# Thin leaves: a prototype that lost

**None of the figures here is from our own runs for this entry.** They were reported with the prototype, which was measured against
`f704318`, and have not been repeated. Its code is in commit `6bfbe8e`, and the next commit removes it; [the patch](trials/thin-leaves.patch) applies to `f704318`. In that commit we checked only that it compiles.

## The problem
A leaf holds about 32 whole records. To change one of them, a station unpacks the leaf, hashes it, and then hashes, packs and stores
the new one. A scattered call touches about 420,000 leaves, so most of its time goes on records that it doesn't change: 36% on unpacking,
26% on hashing and 21% in the chunk store. The boat waits for all of that.

The idea was to keep only each key and its record's digest in the leaves. The records would lie apart, in sorted runs that are appended
and compacted later, as in a log-structured merge tree. The root could then be known before most bytes are written.

## Method
At that commit:

    go run ./tools/thin -mode runs|chunks|pebble|fat|codecs -profile scattered -procs 1
    CALLS=16 go run ./tools/corebench --profile scattered --records 10000000 series

Each call has 200,000 edits, on 10 million records. Times are CPU seconds on one thread, for one copy, with all reads from the page cache.
Each is the mean of two calls in one run, so allow 10-15%. After 20 calls, the root and every stored row were checked against a fresh build.
As a control, today's format took 31.9 s in the prototype's harness and 32.9 s in the product, so the gain is not the harness's.

## Result
| A call | Today | Thin: until the root is known | With its runs written | With its share of compaction |
|---|---|---|---|---|
| Scattered, calls 1-2 | 25.6 | 7.1 (3.6x) | 9.1 | 14.4 (1.8x) |
| Scattered, calls 15-16 | 33.1 | 9.8 (3.4x) | 11.6 | 16.9 (2.0x) |
| Survey | 5.4 | 3.0 (1.8x) | 4.4 | 6.1-9.5 (0.9-0.6x) |
| Scattered, as thinly as over 200 million records (emulated) | 47.9 | 20.7 (2.3x) | 22.9 | 28-34 (an estimate) |

Today's figures leave out collection, so the last column understates the gain by an unknown amount. On the other hand, each of three custodians would have to compact.

| Bytes: today / thin | Scattered | Survey |
|---|---|---|
| Sent until the root is on two disks, MB (sums of encoded pieces, not a fleet's run) | 283 / 136 | 146 / 79 |
| Sent until everything has three copies, MB (likewise) | 479 / 395 | 227 / 254 |
| On disk, for each record | 777 / 945 | 625 / 705 |

On four published data sets the tree grew by 24% to 84%, since their records compress well and digests don't compress at all.
Answering a query cost the same in both formats.

## Other options
| Option | Gain on a scattered call | Against it |
|---|---|---|
| Thin leaves in today's chunk store, and the records in runs | 2.4x (10.8 s) | It ages: from 19 s to 29 s in 16 calls, on a loaded machine |
| The records in Pebble | None: they cost 1.4x the CPU of the prototype's own runs | 2.2x the disk, and compactions of 30 CPU seconds at a time |
| Leaves of 8 records | 1.2x (21.4 s) | The tree grows by 28% |
| Leaves of 16 | None seen, on a loaded machine | |
| Hashing today's leaves as lists of digests | At most 1.25x (an estimate) | 128 more bytes a record |
| Dropping the time index or the cell index | At most 1.3x (an estimate) | Queries need them |

## Why it was not adopted
- The gain is large only for scattered calls on a small atlas. Survey calls cost more than today once compaction is counted.
- It shrinks as the atlas grows. At the density of 200 million records a call also rewrites 414,000 inner nodes, which thin leaves don't make cheaper.
- The prototype holds one version. Old roots, tags and merging by diff would all need runs with versions.
- Its leaves can't be fetched by hash, so fetching, repair, verifying and collection would all change, and so would every root.
- Spreading a call over the stations cost more than building it, so the shore was the thing to fix first.

Look at it again only if building is what remains of a call's time. Even then, first tune the tree editor, which took a third to a half of the
prototype's time at that density, and would serve either format.

## A misleading figure
Runs with 8 threads on a loaded machine showed a gain of 4.6x. On a quiet machine the same series gave 3.5x: the chunk store
suffers more from load than the prototype does.
