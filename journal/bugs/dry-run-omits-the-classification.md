# A dry run omits the classification

**Found by** a test of boats and links.

**How it showed.** 7 kB was foretold, and 900 kB came.

**Cause.** Only the kept records were weighed.

**Fix.** A classification that is kept whole is weighed too, by the segments that the boat lacks, which overstates a
small change. The dry run still doesn't weigh credits, tags, shares, or the taxa of a classification that is kept in
part.

**Test.** `TestADryRunOfASyncWeighsTheClassification`.
