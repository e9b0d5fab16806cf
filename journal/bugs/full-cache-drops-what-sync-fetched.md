# A full cache drops what a sync has fetched

**Found by** the list of known bugs.

**How it showed.** After an earlier query had filled the cache, the data of `sync FILTERS` was gone at sea.

**Cause.** A collection keeps the nodes that were put last. Some that the filters need had come with the earlier query.
The sync also weighed only what it had itself fetched.

**Fix.** The last sync's data has the first claim on the cache, and the sync weighs all of that data. Each collection on
a boat walks those nodes once more.

**Test.** `TestTheDataOfTheLastSyncOutlastsOthersInTheCache`.
