# The cost of a copy

**Problem.** At `5e6d719c`, serving, storing and checking copies took 38 to 40% of a large call's station CPU, and 70 to 80% of its bytes
([the ledger](trials/ledger.md)). For sparse edits they cost three times as much as building. A source walked both versions of a segment and compressed
the difference, once for each custodian. Each custodian then read every whole frame again, and looked up every node of the segment.

**What was built** is in [the protocol](../docs/protocol.md#copies-and-replay), and [what is checked when](../docs/format.md#what-is-checked-when).
It follows [the trial](trials/cheap-copies.md), but keeps no frames in memory while it builds.

## Method
Whole calls are `bench portcall --case quick` and its variants: 6 stations of one thread, and two calls of 100,000 edits. The machine was shared, and 50 to 99% busy,
so **CPU seconds wander by a quarter**, and shares of a profile say more. Bytes hold to 5%. Each figure is one run.
Codings were compared on the frames that three stations wrote in such a run, which are about one call's.

## What each change gained
| CPU for a wave, s | Before | After | By |
|---|---|---|---|
| Survey: finding the new nodes | 0.28 | 0.04 | The builder's list |
| Sparse, four waves: the same | 2.29 | under 0.05 | The builder's list |
| Survey: reading frames | 0.57 | 0.39, then 0.19 | Reading neighbours in one call; then reading once for both custodians |
| Survey: compressing | 1.54 | 0.71 | Compressing once. [Splits that stay](splits-stay.md) also left about a fifth fewer frames |
| Survey: checking | none in the profile; 3.0 in the ledger | 0.06 | Sampling |
| **Survey: all of custody** | 3.5 without the checks; 9.2 in the ledger | **2.15** | |
| **Sparse, four waves: serving, storing and checking** | 3.4, with some of the checks | **0.7** | |

The old checks began after three idle seconds, by when the benchmark had mostly stopped measuring. So it flatters the old build.

Of the survey's 2.15 s, sealing takes 0.71 and opening 0.35, storing 0.36, reading 0.19, and the link's framing 0.39.
The floor for moving the same bytes with no coding is about 0.6 s, by the ledger's primitives.

The aim was to make copies four or five times cheaper. **Sparse copies are five times cheaper. In this benchmark a survey's are only 1.6 times,** and four times only by the ledger's count.

Beside `5e6d719c`, the whole build at `b98ed8ea` then took the following. It has the changes to leaves, rows and splits too. These are single runs on a million records, and the machine's load differed within each pair.

| | CPU in all, s | Between stations, MB |
|---|---|---|
| Two survey calls at 16 stations | 32.0 of 43.7: 0.73 | 488 of 586: 0.83 |
| Two scattered calls | 35.4 of 59.3: 0.60 | 730 of 1,008: 0.72 |
| `quick-sparse` | 0.86 of 1.73: 0.50 | 6.0 of 7.2: 0.83 |

## The coding
On the small machines of [the large runs](../docs/scale.md), a megabyte on a link costs 45 to 60 ms of CPU. A bundle is compressed once and sent twice,
so a megabyte saved is worth 90 ms. Cells are survey / scattered, for one copy of 100,000 edits.

| Coding | MB | Sealing, ms | Opening, ms | |
|---|---|---|---|---|
| None | 61 / 95 | | | |
| S2, by stream | 43 / 74 | 90 / 150 | 30 / 40 | Loses: 5 / 10 MB for 0.2 / 0.4 s |
| zstd's fastest level, 256 KiB at a time, as before | 38.1 / 63.8 | 330 / 490 | 60 / 95 | |
| Its default level | 0.8 / 1.5 fewer | 160 / 410 more | | Loses |
| Deltas in columns, with predicted offsets and half of each base's hash | 36.8 / 60.1 | 330 / 550 | 80 / 160 | **Taken** |
| and 512 KiB at a time | about 36.2 / 59.3 | | | **Taken.** 1 MiB saves under 1% more |
| and children's hashes sent once, and random ids sifted out | **35.3 / 56.2** | 330 / 560 to 770 | 70 / 150 | **Taken.** Sifting alone was estimated at 1.0 / 3.3 MB |

Huffman coding alone is as quick as S2, and a fifth to two fifths larger on text. Half of what is left of a survey call is random digits and hashes, so there is little more to gain.
The generator's records have two random fields each, and published files will gain less from sifting. An id that recurs is left to zstd.

## Choices
| Question | Chosen | Passed over, and why |
|---|---|---|
| When is a segment compressed? | When its first custodian asks. The builder keeps 32 bytes a node, up to 16 MiB | While it is built. That is on the boat's path, and the trial's packs waited in memory without a limit |
| How do custodians share that? | A bundle is known by the nodes that it starts, and waits for the other takers, in 32 MiB at most. So new segments that have no usable list are shared too | By a sum of its bytes, which was built first. The second custodian then had the frames read again, for 0.2 to 0.3 s |
| What if one falls behind? | Its bundles are compressed again. When the memory is full, the oldest stay | Making the quicker one wait. Or dropping the oldest, which are just those that the slower one asks for next |
| What if the custodian skipped a version? | Up to four lists are joined. Otherwise the trees are compared | Asking it what it holds, for another round trip. With 12 small calls among 4 large ones, 95% of the copies came from lists, and 3% of the bytes were held already |
| What if the source trickles? | After 10 s the others are asked, and then it again. What has come is marked | Waiting two minutes, and marking nothing of a request that broke off |
| When is the sample read? | At once, before the marks, so a faulty source's segments are fetched elsewhere | When idle. A station under steady load never is |
| What do `retire` and the dropping of a surplus rest on? | Each custodian reads all of its copy first, and remembers that until it restarts | A stored flag for checked segments. A segment inherits the unchecked nodes of the one before, so nearly none would have it |

## What gained nothing
- **Copying only some roots.** A call's new rows are in the later version too, so skipping a root saves only hashes and steps. Two epochs of 50,000 edits sent 73.6 / 126 MB of copies,
  and one of 100,000 sent 73.0 / 134. Deltas would also lack their bases, and a retained root needs its copies in the end. It would pay only where the same records are rewritten
  within seconds. It was not built.
- **Sending rows, and building three times.** By the ledger's figures, rows are 53 MB for a survey call where a copy is 71. That saves 0.8 s of link for 4 s of building. It was not built.
- **Deriving a leaf's hash** is the check that sampling avoids. **Deriving its base** takes a read of the old parent, to save 16 bytes.

## Wrong guesses
- That zstd would find a child's hash again in its parent's delta, if both lay in one stream. The hashes still cost 85% of their size.
- That reading 256 frames a second, with 512 saved up, would cost next to nothing. A read took about 100 µs, and that was 4 to 6% of all CPU. It is a quarter of that.

## The price
This was the price of sampling alone. [The check in idle spells is back](bugs/breaking-the-store.md), and the figures above are without it.

One wrong frame in a large copy is usually found by a read or by the daily scrub, and not within seconds. The other two copies stand meanwhile, as none is dropped unchecked.
A builder that is no custodian has all of its segments read by each custodian, at its next collection.

| Deferred check | Test that fails without its guard |
|---|---|
| Before a surplus is dropped, or a station retires | `TestUnsampledCopy`, `TestVoucher` |
| `verify` finds a node that was left out | `TestUnsampledCopy` |
| The sample itself | `TestAWrongChunkThatNobodyAskedForIsFoundUnread`, `TestSampleSegments` |
| The rest, once anything is wrong | `TestSampleFrames` |
| The daily audit | `TestAuditDaily` |

`TestSampleFrames` replaces the test that deltas are sampled until a frame is wrong. Two of that test's cases had every whole frame read, and a backlog's last.
In their place, a wrong frame that a sample or a query meets has all the others found, and a small epoch is read to its end.

## Not done
- Two segments that join may be in different groups, and one is then sent whole. In a scattered call that was 9% of the copies' bytes.
- The copier finishes one batch of roots before the next, so a slow builder that is the only holder delays later copies from the others.
