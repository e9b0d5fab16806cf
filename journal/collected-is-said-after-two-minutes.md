# Some reads waited out their timeout to say "collected"

**How it showed.** In [the check of the promises](promise-checker.md), `conflicts` over HTTP took two minutes to say that its root was collected. `history` and `resolve` at such a root did the same.

**Cause.** A read of a collected root ends [once all in reach have denied its data](root-called-collected-while-a-peer-holds-it.md). These three were not marked as such reads.

**Fix.** They are. For `history` that is only its first read of the record, as the commits that it goes on to are never collected.

**Test.** `TestEveryReadOfRecordsAtACollectedRootEndsOnceAllHaveDeniedThem`.

**Cost.** `history` reads its record once more, from the cache.
