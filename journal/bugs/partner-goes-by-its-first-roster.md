# The partner went by the first roster that it saw

**Found by** the tests of limits, on 100 real stations. Reproduction: `partner-goes-by-its-first-roster`.

**How it showed.** After stations had joined and all copies were made, 300 calls of ten edits took 8.9 s in the median, against 3.3 later, and the partner stored 294 MB.
Among 16 stations, a call of 60 edits stored 17 MB in place of 1.

**Cause.** There were two. An assignment said only that a rebalance was under way, and the partner then took the custodians of the first roster that it had seen for the holders of every segment.
And the rebalance outlasted the copies, as the sequencer forgets a root's number once all stations but one hold it, so the last one's word counted for nothing.

**Fix.** An assignment names the roster, and the muster says which stations have yet to fetch their shares. Both leads then use one function, `assembler.Holders`.
A station that holds the heads by the present roster has its share, so a rebalance also ends without a new root.

**Test.** `TestHolders_goByTheRosterThatTheSequencerNames`. The reproduction passes.
