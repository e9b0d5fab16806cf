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
and that each segment has its nodes. It starts only after three seconds without a call. Its CPU is what the old check's was, so the saving on checks
holds for a busy station only. Reading every delta too would cost each custodian as much as building.
