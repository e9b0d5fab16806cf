# A dry run of --no-wait omits the filters

**Found by** a test of boats and links.

**How it showed.** 3 kB was foretold, and 658 kB came.

**Cause.** With `--no-wait` nothing was weighed.

**Fix.** The filters' data is weighed at the head.

**Test.** `TestADryRunWeighsTheFiltersData`.
