# Cold leaves

## The problem
[One station's real share](the-real-share.md) read 46 kB for each edit, one read at a time, and waited for a third of its time.
A read that waits for the disk by itself takes 54 µs of CPU on these virtual machines, and one among 64 takes 5 to 10.
The editor saw one key at a time, so it could only guess what to read next, and did so only where most leaves were touched.

## What was built
| Part | Why |
|---|---|
| A worker holds a window of 512 rows, which may span 128 segments | A sparse segment has some 60 rows and three levels, so batches within one segment would be small |
| A scout goes down all their segments a level at a time, and keeps the inner nodes | The editor then reads nothing twice, and guesses nothing |
| `mincore` says what the page cache lacks | `cachestat` needs Linux 6.5. A read with `RWF_NOWAIT` starts the kernel's own read-ahead |
| What it lacks is read with `io_submit` and `O_DIRECT` | No page is allocated or copied, and the cache is left to the index. Containers often refuse `io_uring` |
| Rows of the index are announced, and stay in the cache | Each of its pages serves 64 leaves |
| Any other read of several chunks announces them | Queries and walks should fill the cache. Only a rewritten leaf is never wanted again |

No stored format changed.

## Beside `d3ab02e9`
`bench portcall --case share --records 8000000 --edits 6700 --results 3400 --page-cache 500 --upkeep=false --dir FOLDER`, a sixth of
the real share. These are three alternate waves on a quiet machine, each build on its own folder. `ce9c0106` has the same day's cheaper rows too.

| | `d3ab02e9` | `ce9c0106` |
|---|---|---|
| The station's CPU, s | 11.6, 11.6, 12.0 | 6.7, 8.1, 10.0 |
| The slowest call, s | 16.4, 16.3, 16.5 | 8.7, 10.0, 12.2 |
| Read, MB | 1,175, 1,295, 1,272 | 753, 875, 851 |
| Written, MB | 61, 64, 59 | 68, 160, 68 |
| The query, s | 0.41, 0.55, 0.28 | 0.40, 0.41, 0.45 |
| Peak, MiB | 372, 474, 401 | 483, 483, 444 |

**The CPU is 0.57 to 0.83 of what it was, and the target was 0.33.** Nothing here writes less.
**Why it rose from wave to wave is not known.** Those runs were not profiled. Each wave lengthens the chains, each link costs
a lookup and a read, and elsewhere lookups rose from 7% to 10% in ten waves. But that is too little, and the old build has the same chains.
The whole share, and the bursts on several stations, were not measured for this change by itself.

## Each change by itself
One folder of 10 million records with 600 MB of cache, on a machine with a load average of 50 to 280 on 32 cores. The same build
varied by half, and the folder aged with each run, so trust the bytes more than the seconds. Each figure is one run.

| Build | CPU, s | Read, MB | The slowest call, s |
|---|---|---|---|
| No scout | 21.4, 25.1, 26.0 | 3,065, 4,189, 4,952 | 37, 51, 42 |
| A scout, which announces | 18.2, 15.5 | 2,864, 3,054 | 26, 21 |
| A scout, with direct reads | 18.9, 18.6 | 2,321, 2,317 | 26, 27 |
| And leaves that it did not foresee are announced | 19.5, 13.0 | 1,957, 1,381 | 27, 20 |

- **Direct reads showed no gain in CPU over announced ones.** They were kept for the bytes, and for the cache that they leave to the index.
  A quiet machine should compare the two again: if they are even there, `directreader_linux.go` can go.
- In that folder's first two waves, the scout took the CPU from 18.5 s to 10.9, and the reads from 2,607 MB to 954.
- **Unforeseen leaves.** Where a boundary moves, the editor needs the next leaf too: an estimated 7% more. This disk's read-ahead is 8 MB,
  which is probably what such a read set off.
- **Reading ahead in `Get`.** A restart took 38.7 s of CPU before and 14.1 after, and with `gc` 25.3 and 21.8. The first was also
  the folder's first measured restart, so some of that may not be this change's.
- **Deltas by field,** from [the trial](cheaper-steps.md), took 0.73 s in a sparse wave where the search took 0.77: nothing.
  It walks every row to a lone change. It now stops after the last one, which was not timed. The trial's gain, two fifths on stations, was for dense edits, and was not measured again.

## The roofline
An edit makes about 4.4 rows, each in a leaf of its own. The floor is put together from [the ledger's steps](trials/ledger.md) and estimates.

| | Share of a young folder's profile | Floor, µs a row |
|---|---|---|
| Reading records, and their checksums | 12% | 5 |
| Finding them in the index | 7% | 1 |
| Unpacking, and applying deltas | 15% | 6 |
| Hashes and fingerprints | 13% | 4 |
| Deltas and packing | 9% | 1 |
| Storing, with the lookup of each new hash | 6% | 1 |
| Parsing and splicing nodes, the edits themselves, the query and the rest | 38% | 8 |
| **All** | 56 µs at best, from 98 | **26** |

So 0.33 needs every step near its floor. The kernel has 15% of the profile now, and no function but `memmove` has over 8%.
While roots keep their hashes, one changed record costs the unpacking and hashing of a whole leaf.

## Not built
- **Leaves by position.** All that places beside an inner node could save is the lookups: 7 to 10%, less the reading and writing of the places
  themselves, and keeping them true through collections. The prototype's 1.8 times was against a store whose index shared the cache with its leaves.
  The real share's index has 400 MB, which now has the cache nearly to itself. It is worth a second look where the index outgrows the cache.
- **S2 for inner nodes.** A new codec, for under 1% here.
- **Overlapping one window's inner nodes with the last one's leaves.** It would save waiting on a disk with long delays, but no CPU.

## What failed
- **A narrower kernel for a segment's last hashes.** Two thirds of the hashing runs with lanes idle, as a segment has few new leaves.
  Handing the last eight to the two-lane kernel gave 2,247, 2,385 and 2,485 MB/s, against 2,174, 2,388 and 2,453. Only a queue that outlasts a segment would fill the lanes.
- **The wrong guess** was that the reads were most of the cost. In the first wave `pread` was a quarter of the profile.

## Tests that changed
`TestExpect/reads_neighbours_at_once` replaces `reads_an_epochs_deltas_at_once`, and allows fewer reads. `TestDeltaWithKnownSplices` calls the search
itself, and `TestASegmentIsBuiltWhileItsRowsArrive` starts its rows by the new calls, both with the same assertions.
