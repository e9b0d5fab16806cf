# Measuring one station's real share

## The problem
Every benchmark so far had an atlas that fitted in the page cache. At 3 billion records, each of 250 stations holds 48 million,
and a small machine caches a tenth of them. The only figure for that, 463 s of CPU for a call, was scaled from calls of 2,000 edits.

`bench portcall` also stopped counting too early. It waited for `replicated` and then for one idle second, but a station begins to
check its copies only after 3 s without a call. So up to a fifth of a wave's CPU was missed, in some runs and not in others.

## The choices
| Question | Chosen | Not chosen |
|---|---|---|
| A new benchmark, or a case | `portcall --case share`, with two new flags. It has the model that checks every answer, `--beside` and `--dir` | A seventh small benchmark would need all of those again |
| How many stations | One. A burst of 100 calls has 20 million edits, of which two sides give each of 250 stations 160,000 to build | A second would show copies, but doubles 38 GB. `burst-sparse` with `--page-cache` has those |
| Bounding the cache | The benchmark counts its station's cached pages with `cachestat`, ten times a second, and drops the least densely cached files with `posix_fadvise` | A memory cgroup would be the kernel's own policy. But it limits the heap and the cache together, needs a hierarchy that the benchmark may write to, and differs between its two versions. It was not tried |
| The end of a wave | `all_copies`, which has each station finish its checks | Four idle seconds in place of one would copy a constant of the product |

The bound held: at most 3,036 MB were cached, for a limit of 3,000.

## What it shows at `d3ab02e9`
Three waves on one folder, each with new edits, on 32 AMD EPYC cores that ran nothing else. The station had one thread.
Loading took 591 s, and 792 bytes a record: 38 GB, where 30 were expected, as the commits are in it too.

| | 1 | 2 | 3 |
|---|---|---|---|
| The slowest of four calls of 40,000 edits, s | 98.2 | 95.4 | 100.2 |
| Its query of 20,000 records, median, s | 1.12 | 0.99 | 1.01 |
| The station's CPU in all, s | 65.6 | 64.3 | 69.3 |
| Read; written, MB | 7,122; 367 | 7,433; 373 | 7,717; 449 |
| Its peak, MiB | 571 | 562 | 579 |
| A restart, until `all_copies`: s; CPU s | 84; 76 | 96; 89 | 96; 88 |
| A restart and `gc`: s; CPU s; peak MiB | 122; 109; 580 | 134; 120; 581 | 145; 130; 622 |

- **One build of 200,000 such edits costs 82 s of CPU.** The estimate for today's builder, cold, was 117.
- **A third of the wait is not CPU.** The station ran for 64 of the 90 s after the upload. It reads one leaf at a time, so it also
  waits for each. A burst at the real size would take over 90 s for that alone, on any links.
- **It reads 46 kB for each edit,** and writes 2.3.
- **A restart costs more than the burst.** The station answers before that, but reads 2.3 GB until it vouches for its share.
  Nobody had guessed that. [It was the audit of the marks](a-cheap-restart.md).
- The memory is within its limit, with 80 to 130 MiB to spare. A table of 260 MB for the leaves' places would not fit beside it.

## What it leaves out
- The corrections, which are half of the edits, fall in the stripes of ids that a boat keeps, so their documents are closer together than
  the real fleet's. Their index entries, and all new records, are spread over the whole share.
- An only station also takes the uploads and edits the top tree, which is 48 million records' and not 3 billion's.
- The disk is a virtual one, whose host may have cached it.
