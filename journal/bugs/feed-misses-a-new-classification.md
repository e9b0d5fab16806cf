# A feed by taxon missed a new classification

**Found by** public reports.

**How it showed.** `changes --taxon` listed no record that `taxa import` had moved into the taxon or out of it.

**Cause.** It filtered the records that differ, and those did not.

**Fix.** After a change of classification it compares the matches at both ends: see [what a feed
lists](../what-a-feed-lists.md).

**Test.** `TestFeed_listsWhatAClassificationMoves`.
