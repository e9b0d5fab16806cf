# A merge of both branches of a fork needed the peer that made it

**Found by** the documents (K13).

**How it showed.** With that peer away, no other could find the root, even if it was tagged.

**Cause.** An alias is a version, which has one tip for each writer.

**Fix.** An alias may list more branches. A station can't check such an alias's log without fetching runs, so it prefers any that it has checked, and the reader compares the hash of what it has merged.

**Cost.** A member can give a false alias for such a root, or for one that nobody knows. A read of it then fails, and is never wrong. Merges that an earlier version made have no alias.

**Test.** `TestMerge_OfAForkOutlivesThePeerThatMadeIt`.
