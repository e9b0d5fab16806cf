# A swap downloads the atlas over the other boat's link

**Found by** a test of boats and links.

**How it showed.** A manual boat that answered a swap fetched 4.6 MB from the shore.

**Cause.** To find out whether the commits could join its head, it fetched the leaf of each edited id.

**Fix.** A manual boat that answers a swap reads only what is aboard, and any other boat fetches at most 2,048 records.
Commits that need more are carried, and don't show until a sync with a station.

**Test.** `TestAManualBoatFetchesNothingForAnothersSwap`.
