# Two builders check a copy

**The problem.** A custodian stores a copy's frames undecoded, and [must check them all](bugs/unchecked-copies-count.md) before `all_copies`. It read each
frame's chain, unpacked it and hashed the node, and it looked up every leaf of every new segment, changed or not. In a sparse burst that took 4.4 of
the stations' 23.4 s: as much as one of the two builds, and three times the copy itself.

**The rule.** With [two sides](two-sides.md), two stations make each segment, and each tries every frame as it packs it. Packing depends only on the
node and on its old version's chain, and copies keep chains alike. So the two nearly always make the same bytes. The custodian asks both for
a tag of each frame, and compares those with what it was sent. It reads only the rest. [The protocol](../docs/protocol.md#copies-and-replay) has the details.

## Why that is a proof
It assumes what the seal does: that of two stations, one is honest and sound.
- A frame that two stations list is one that an honest station has made and tried. So it gives its node, if its base is right. The base was
  built here, fetched by its hash, or is itself in the backlog.
- If all of two lists has come, all of an honest list has. So the segment is complete if its old ones are. They count only if they are marked,
  are not in the backlog, and [no audit is due](a-cheap-restart.md).
- A tag is 64 bits of SHA-256, and covers the node's hash. A liar needs about 2⁶⁴ hashes for each frame, and would gain a copy that the first read rejects.
- A builder that is silent, has restarted or lies only has the frames read, as before. Each read still checks its hash, so no wrong copy is built upon or served.

| Option | Verdict |
|---|---|
| Hash sixteen at once, and batch the reads | It still reads and unpacks every base, which is the dear part when cold. Not built |
| The source's own checksum, from when it packed | It stops faults, but one liar could leave a segment on one honest disk under `all_copies` |
| The word of one station other than the source | Our first design. But an honest source may pass on a liar's unchecked frames, which that liar then attests |
| One sum for a segment | 16 bytes a frame less. But one leaf whose chains differ would have the whole segment read |
| **A tag for each frame, from two** | Chosen |

## What it gains
Single runs on a very busy machine, so these are shares of the stations' CPU profile. All answers were right. The sparse burst is
`bench portcall --case burst-sparse --stations 12 --records 1500000 --earlier 0 --boats 4 --edits 3000 --results 2000`, on one folder.

| Share of the CPU, % | Sparse, before | After | `quick`, after |
|---|---|---|---|
| Idle checks | 16.8 | 3.5 | 0.5 at most |
| The sample, on arrival | 2.4 | 2.9 | |
| Tags, at all three stations | | 0.7 | 1.9 to 2.7 |
| The two builds, for scale | 36.6 | 40.7 | 44 to 47 |

About nine frames in ten were attested in the sparse burst. Nearly all the others had one station's word. We infer that their other builder was a stand-in,
which lists nothing if it builds only a part. The tags' bytes were lost in the noise: 38.0 MB between stations, for 40.6 before.

**Chains can differ for good.** A station that has repaired a leaf has it whole, where the others have deltas. Its frames for that leaf may then differ for many
versions, and are read. An aged fleet was not measured. `tidewater_shipped_attested_chunks_total` and `tidewater_shipped_checked_chunks_total` show the share.

## Stand-ins
They were suspected of the quarter more that two sides write. `quick` has six stations, and with `--sites 3` no side needs a stand-in.

| One run each, MB | With stand-ins | Without |
|---|---|---|
| Written | 442 | 424 |
| Between stations | 205 | 181 |

So they explain a twenty-fifth of what is written, and an eighth of what is sent. A fleet with three sites, or of 250, has none. Nothing was changed for them.

## Logs of rows, or only the newest versions
[A patch](trials/newest-versions.patch) on `7d18c8ff` has custodians wait for 5 s without a root, or for 30 s, and then copy only the newest. Older roots stay on
their builders alone. Both builds ran side by side, once, with `--case quick,scattered --sites 3 --records 300000`.

| | Every version | The newest |
|---|---|---|
| A call of 2,000 edits every 2 s, for a minute: CPU, s | 45.9 | 49.7 |
| Sent; written, MB | 197; 434 | 226; 411 |
| The slowest call, s | 5.9 | 4.2 |
| From the last call until all is replicated, s | 5.2 | 13.1 |

**It lost.** It saves no CPU, and sends more. We infer why: a delta needs its base, which is often a skipped version, and a source with no list
for the gap walks both trees and has no shortcuts. It would also take the third copy from every retained root but the head.
A burst, and the loss of a tenth of the stations, were not measured.

**Logs of rows were not built** in the product. [Their prototype](trials/segment-log.md) stands. With the checks gone, copies are about 15% of the CPU in both
profiles above, with three copies, and that is the most that logs could save there. They would leave each side one station that can build a segment or answer for it.
With four copies there is twice as much to copy, so the question is open for a large fleet.

## Left
- A frame that was stored by a copy which then broke off, and that a restart has taken from the backlog, is checked only by a read or the scrub. So it was before.
- The dearest part of a survey's copy is now the compression of its bundles, at 7% of the CPU.

## A wrong guess
`TestASmallCallCostsEachStationAtMostTwiceAsMuchWithFifteenTimesTheSegments` failed 4 times in 7 on a busy machine, and we suspected the new checks.
Counting reads by their callers showed otherwise, and it failed 2 times in 5 without them. In the first call after the large import, every station takes an inventory from
every other, and each read every recent root's chunk for each asker: 1,200 to 1,700 reads, where a whole call makes 800. Recent roots are now listed from memory.
Why that call has all stations take an inventory was not traced.

## Tests that changed
Those of the sample and the idle checks pass frames with their tags. Their cases and limits are the same.
