# The name of several pending commits was known only to its peer

**Found by** the documents (K12).

**How it showed.** The head of a swap could be read only while the boat that printed it was in reach. A station's was lost with its disk.

**Cause.** Such a name is a hash of a log, and only a tag or a retirement told others what it stood for.

**Fix.** A peer notes each such name as it gives it out, and tells the record keepers after its next call. They keep 256 kB of each member's, apart from its merges, until a year after their retention. One that retires hands on those that can still be read.

**Cost.** One more round trip for the first `sync` after a swap. Automatic syncs make it at most once a minute.

**Still open.** These aliases are not refilled, so replacing every witness's disk loses them (`TestKnownBugAnUntaggedUnionIsLostWithAllWitnessesDisks`). As part of the claims they would be. But each inventory repeats all claims in one message,
and fifty swaps of each of 4,000 boats would be some 50 MB.

**Test.** `TestUnion_OutlivesItsStationsDisk`, `TestUnion_OutlivesItsBoatAndTheStationThatItCalled`. Two tests that counted all of a station's aliases now leave these out.
