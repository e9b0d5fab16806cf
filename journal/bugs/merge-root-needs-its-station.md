# The root that `merge` printed could not be read while that station was down

**Found by** the tester of the core, and [known](retire-loses-roots-that-it-returned.md#still-open) since.

**How it showed.** One of three stations merged two settled commits, and stopped once `all_copies` was true. The others exited 3 for that root.

**Cause.** Only a tag, or a retirement, told the stations what a merge is made of.

**Fix.** `merge` notes the root's alias, and sends it in a claim: at once if the peer is in touch with a station, or else at its next call. Claims are on every station, and `all_copies` waits for that.
The alias retains nothing. Any peer makes the root again for a retention period, if the roots under it are retained.
A test showed that an only station never looked at its own aliases, not even those of tags, while no boat was in port. It does now.

The aliases that a retiring station hands on were the other place for these. They are kept for ever and belong to no member, so any reader could have filled the stations.

**Cost.** One claim for each merge. Each station keeps a member's latest 256 KiB of them, which is about a thousand.

**Still open.** The name of an untagged union. Any read of a pending head may give one out, so telling of each would keep the claims of a busy fleet from agreeing.

**Tests.** `TestMerge_OutlivesThePeerThatMadeIt`, `TestMerge_AtSeaIsToldAtTheNextCall`, `TestLatestMerges`.
