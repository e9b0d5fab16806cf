# A reader's compressed leaves took gigabytes

Reproduction: `huge-leaves-exhaust-memory`.

**How it showed.** A reader named a made-up base whose log had 32 leaves of 60 MiB of zeros. It sent 405 kB, and the station's heap reached 3.8 GB.

**Cause.** A walk read all children of a node in one batch, and a diff up to 128 nodes. Nobody knows a chunk's size before it is unpacked.

**Fix.** `prolly.read`, which serves every walk and diff, has the store refuse a batch once it has unpacked 32 MiB (`chunk.WithBatchLimit`).
A walk then reads those siblings one at a time. A diff narrows its window to one subtree a side, and widens it again among smaller nodes.

**Test.** `TestHugeLeavesAreNotUnpackedAllAtOnce` in `internal/prolly`.

**Cost.** Up to 32 MiB are unpacked twice for each batch that is refused. Such leaves, if they must be fetched, take a round trip each.
A batch of ordinary records is a tenth of the limit.

## Attempts to break it
The leaves of 60 MiB were also asked for by hash, 60 times over, and named as bases and as a parent's log. The heap, the rogue's included, stayed under 450 MiB.
As the blocks of a run they were read and decoded many at a time, so a block of over 16 MiB, twice what any holds, is now refused as it arrives (`TestABlockThatIsLargerThanAnyTrueOneIsRefusedAsItArrives`).
