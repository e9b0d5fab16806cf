# A dry run weighs recipes that are not used

**Found by** a test of boats and links.

**How it showed.** For a selective filter that had been fetched before, 47 kB was foretold, and 726 kB came.

**Cause.** Such a prefetch takes whole leaves, and the dry run weighed recipes.

**Fix.** It weighs the leaves.

**Test.** `TestADryRunWeighsTheLeavesOfASelectiveFilter`.
