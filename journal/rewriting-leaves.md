# Rewriting leaves for less

Rewriting leaves was most of a scattered call's CPU ([the ledger](trials/ledger.md)). The aim was a third of its cost.
**It fell to between 0.64 and 0.77, so the aim was missed.** What is left is spread over eight steps.

## Method
One process settles calls on one thread, on a copy of a folder of a million records. `corebench series` does the same without
the copying and the late check. "Aged" is after eight scattered calls of 50,000 edits, or four survey calls, when a leaf is read from
three records on average. A dense run is two more such calls, and a sparse one twenty of 1,000 edits.
The times include decoding, merging and sorting the edits, about 1.2 s of a dense run.

The machine (Zen 5) had a load average of 30 to 120 on 32 cores, so builds ran side by side, and only their ratios mean much.
On the same folder, the old and new builds gave the same roots.

## Result
Seconds of CPU: the median of three, and the range.

| | Before | After | Without our vector code | After, on a folder that the old build wrote |
|---|---|---|---|---|
| Scattered, aged | 12.6 (12.5-12.9) | 8.9 (8.3-8.9) | 10.1 (10.1-10.2) | 10.6 (10.1-10.7) |
| Scattered, fresh | 9.0 (8.7-9.4) | 5.8 (5.4-6.1) | 7.2 (7.1-7.5) | 6.8 (6.8-7.2) |
| Sparse, aged | 6.0 (5.9-6.0) | 4.5 (4.4-4.7) | 5.1 (5.0-5.2) | 5.2 (5.1-5.3) |
| Survey, aged | 3.5 (3.2-3.5) | 2.7 (2.5-2.9) | 3.0 (3.0-3.2) | 3.1 (2.8-3.1) |
| Records with 2 KB of noise: 60,000, aged | 1.33 (1.33-1.44) | 0.92 (0.92-0.95) | | |
| Scattered, aged, with AVX-512 and SHA-NI switched off | 18.7 (18.3-19.3) | 9.6 (9.2-9.8) | | |

The bytes written differ by under 2%. Importing the published files gained nothing: Argos took the same CPU and 7% more disk, and North Sea benthos
13 to 16% more CPU and 1% more disk. Those are two runs each, of about a second, between builds that differ in much else.

The steps of the first row, from single profiles at somewhat lighter loads:

| Step | Before | After | Change |
|---|---|---|---|
| Checking old nodes | 1.6 | 0.06 | Fingerprints |
| Hashing new nodes | 1.2 | 0.55 | Sixteen lanes |
| Unpacking | 2.1 | 1.1 | [Packed columns](packed-columns.md) |
| The index | 1.3 | 1.0 | Lookups in batches; bases not looked up twice |
| Reading packs | 0.7 | 0.55 | One read for an epoch's deltas |
| Making deltas | 1.1 | 1.0 | Known splices |
| Applying and trying deltas | 0.6 | 0.4 | A tighter loop |
| Packing whole leaves | 0.6 | 0.75 | Each is also tried |

## The changes
**A fingerprint stands in for the hash of what a store has built.** The first design was a bit in the index. But a delta that is right today can
give other bytes tomorrow, if its base is lost and comes back wrong, and the rules for clearing the bit grew with each case. So the row keeps the XXH3 of the
plain data. That costs 8 bytes a chunk and 0.2 µs a leaf, and it also catches a fault of a codec. A chunk that came from elsewhere gets none, even once
a read has hashed it: writing its row again would cost about half of what hashing it in a lane does.

**Leaves are hashed side by side.** On 64 leaves of mixed sizes (`BenchmarkHasher`), in GB/s:

| crypto/sha256 | without SHA-NI | 8 lanes, AVX2 | 2 lanes, SHA-NI | 16 lanes, AVX-512 |
|---|---|---|---|---|
| 1.7 | 0.39 | 1.5 | 2.4 | 4.2 |

No boundary depends on a hash, so a parent leaves holes, and waits in a queue behind its children. With the fingerprints, this took a run from 11.7 s to 10.1.
Resuming a hash from the unchanged start of a leaf was removed. It needs the old leaf to be hashed, and saved only 0.3 s.

**A station checks others' leaves late,** in the same lanes. The editor can't see which leaf it needs next, so it can't check ahead.
On a folder with no fingerprints at all, that same run also took 10.1 s. So it hardly matters which custodian builds, where there are sixteen lanes.
The price is that a wrong copy fails the job, which goes to another station. A local merge has nobody to hand over to, and checks at once.

**A dense build announces its leaves.** A load that depends on the last took 110 to 170 ns here, and independent ones 12 ns each. The first batched lookup gained
little (10.4 s to 9.6, with the splices and joined reads): its loop was so long that the processor had only about two loads in flight.
One short loop for each load, and a flat table in place of Go's map, took 10.1 s to 9.6.

**Deltas start from the builder's splices.** We guessed that this would remove most of the search. It halves the search of a simple leaf (`BenchmarkDelta`), but gains a tenth in a run,
as the time goes into the new rows, which are searched byte by byte. Not searching the neighbouring rows at all saved about 1% of a run, and wrote 4.5% more.
Probing four windows at a time gained about 0.5%.

## The search's budget
`maxPasses` had been added without a benchmark. A usual leaf spends 0.8 of its 64 passes, or 0.02 with splices. The padding that it was made for takes 2 to 4 ns a byte, at 64 KiB and at 4 MiB.
So it stays. But it bounded only time. New padding, on a base that has a little, made a splice of 24 bytes for every 16, and took 128 ms for 4 MiB. `maxSplices` ends that after 10 ms.

## Tests
`TestLentChunksMakeTheSameHashes` tested the resumed hashes. `TestRewriter/every_size_and_chain` replaces it.
Each guard was removed in turn, and these failed:

| Guard | Test |
|---|---|
| Only a chunk with a fingerprint is trusted; the late check | `TestRewriter/hashes_what_it_has_not_made`, `TestTrySegment/never_builds_on_a_wrong_copy` |
| The fingerprint must match | `TestRewriter/its_own_delta_on_a_wrong_base` |
| A base is looked up again after a collection | `TestRewriter/base_collected_meanwhile` |

## Not built
These gains are estimates from the profiles.
- **The root before the storage.** It could move a third of the time past the root. But a job's leaves don't fit in memory, so they would be unpacked twice, and the total would rise.
- **A cache of inner nodes:** a tenth of a sparse run, if the same station builds again.
- **A cache of live index rows.** Past 786,000 rows some lookups take a read each, which was 4% of the aged run, and grows with the store.
- **Edits that can be looked ahead in.** A sparse build could then batch its lookups and reads too, which would matter most on a cold disk.
