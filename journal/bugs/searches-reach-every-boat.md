# Every search for a lost segment reached every boat

**Found by** [an outage among 250 stations](../a-tenth-loses-power.md#a-later-run-lost-a-whole-group) (K125). Each waiting boat received about 4 MB more.

**Cause.** A station passed each search on to its boats, and remembered no answer.

**Fix.** It remembers a boat's denial for up to 30 s, if it is in touch with none of that segment's custodians. Other denials are not kept: a read ends as "collected" on them.

**Cost.** A boat that gets such a segment meanwhile, as from another boat, is asked up to 30 s later. A question is still sent whole if any part of it is new. The bytes were not measured again.

**Test.** `TestSeek_asksABoatOnceForASegmentWhoseCustodiansAreDown`.
