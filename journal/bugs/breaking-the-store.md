# Trying to break packed columns, sampled copies and homes

A tester who wrote none of folder 7's changes to the store, copies and placement tried to lose data through them.

## A builder's bad memory
A special build spoilt one leaf of a call, on four real stations.

| Spoilt | What happened |
|---|---|
| A whole frame or a delta, after it was tried | All three copies were wrong. A replay repaired them, some 6 s after the first was found |
| Its hash | All three were wrong, for good: no replay gives that hash. Reads of the leaf exited 3, and the stations kept replaying and rebuilding. `recompute` gave a right head. The old root stayed unreadable, and `all_copies` false |

A builder's disk can't do either, as each record's checksum is checked before it is sent. That was read, and not tried.

**A flipped bit in the rewriter's queue gave a wrong hash.** A leaf is packed first, and hashed up to a megabyte later. Data that changed between the two
was stored under a hash that nothing matches. The rewriter compares the data with its fingerprint once the hash is known (`TestRewriter/bit_flips_in_the_queue`).
A fault in the hashing itself, or in the data before it is packed, could always do such harm. Only building twice would find that before the root is published.

**A wrong frame could wait a day to be found.** [Sampling](../copies.md) counted on the other two copies standing meanwhile, but a frame that goes wrong in the builder is
wrong in all three. The manual had promised a check as soon as the station is idle, and that is back, beside the sample: every whole frame, one delta in 32, the last 512,
and that each segment has its nodes. It starts only after three seconds without a call. Its CPU was not measured, but it does the old check's work. So the saving on checks
holds for a busy station only. Reading every delta too would cost each custodian as much as building.

## What held
Fleets were real processes on loopback, of at most about 100,000 records. Answers were compared with a model, or with the older build's.

| Tried | How |
|---|---|
| Packed columns, with hostile input | 1.8 million forged or damaged inputs, of which 75,000 unpacked. The streams, the output and the pool each ended at an unreadable page. Assembly and Go agreed, whatever the memory held before, and so did the `purego` build on half of them. The forger stays, as `TestForgedColumnsUnpackAlikeEachWay` |
| Hashing side by side | 100,000 messages for each of the three kernels, beside unreadable pages |
| Bundles, sifting, blocks of rows | Their fuzzers, 40 s each. Blocks were fuzzed only for their round trip |
| Upgrades from `5e6d719c` and `d119d5db` | Half the stations killed, with pending and handed-over commits, a kept area, tagged roots, chains of deltas and the published files. Then edits, `gc`, `copies 4` and a wiped disk |
| Changes of placement | 30 faults in turn: restores, lost disks, `retire`, new stations, pauses, a crash of all, `copies`. After each, `gc` everywhere, and a cold read of the head and tagged roots with two stations down |
| The same without rest | 18 faults during 258 calls and constant collections, with half the stations built as `purego` |
| Two sides that make the same splits | Halves of eight stations ran in turn, and took the same new records. Links between running stations were not cut |
| 29 stations, then 31, 29 and 30 | The copies followed. Where there were four, reads were whole with three stations down |

## A wrong test
`FuzzDelta` failed within five seconds, on a long run of one letter. The search gives up on those by design, as it did before, and the chunk is stored whole.
The test demanded a delta. It now excuses only a search that has spent its budget, and keeps that input.
