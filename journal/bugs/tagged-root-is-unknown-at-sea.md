# A boat can't find its tagged root at sea

**Found by** the tests of [the check of made-up roots](made-up-root-is-read.md).

**How it showed.** A boat tagged and read an older root in port. At sea, a query by that tag exited 3.

**Cause.** A boat lists only the roots that have been its head, and asked others for any other.

**Fix.** A root that a boat has tagged on a station's word is one that it knows, by tag, hash or prefix, and for its neighbours too. That covers the tags that earlier builds made.
The boat keeps the attestation of each root that it looks up, to show a neighbour.

**Cost.** Looking for a root that is not listed reads the boat's tags. The fix [was narrowed](late-tag-makes-a-collected-root-known.md) to when no station answers.

**Test.** `TestABoatFindsItsTaggedRootAtSea`.
