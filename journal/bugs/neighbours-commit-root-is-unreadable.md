# At sea, a neighbour's commit on a newer root can't be read

**Found by** a test of the fixes to trust.

**How it showed.** `query --root` of a neighbour's put exits 3 if that boat left port later, though the put's base can be read.

**Causes.**
- The base of a commit, or of a swap's head, was believed only if a station answered for it. The station's signature, which the neighbour shows, counted only for a root that was named itself.
- Where a dial to the stations fails at once, each request first listened for a second for boats. A short timeout went on that.

**Fix.** At sea the signature does for a base too. In port it doesn't, as stations that don't know a signed root have lost its trees. The base's commits are still preferred if they are in reach and
so are the trees under them. Boats that have just been found are asked before the next listening.

**Cost.** Each such read first looks for those commits, for 2 s [or a whole timeout](short-silence-dooms-a-read-at-sea.md).

**What is left.** The choice is made before the read. If the commits are in reach, an area that only the neighbour keeps may exit 3, like any that the boat doesn't keep.
[A patch's root may still be unreadable](neighbours-patch-is-still-unreadable.md).

**Tests.** `TestANeighboursCommitOnANewerRootIsReadAtSea`, `TestANeighboursSwapOnANewerRootIsReadAtSea`, `TestANeighboursCommitIsReadOverTheBaseThatIsKept`.
