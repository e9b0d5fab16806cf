# A boat can't find its tagged root at sea

**Found by** the tests of [the check of made-up roots](made-up-root-is-read.md).

**Open.** `tag` doesn't list a settled root among the boat's names, so a query by that tag asks others for it, and exits 3. There was no time to try a fix: `TestKnownBugABoatCannotFindItsTaggedRootAtSea`.

**What is fixed.** A boat that had listed the root by a `merge` could not show its neighbour the station's word. It now keeps the attestation of each root that it looks up. That has no test of its own.
