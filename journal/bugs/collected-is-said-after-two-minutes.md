# Some reads waited out their timeout to say "collected"

**How it showed.** In [the check of the promises](../promise-checker.md), `conflicts` over HTTP took two minutes to say that its root was collected. `history` and `resolve` at such a root did the same.

**Cause.** A read of a collected root ends [once all in reach have denied its data](root-called-collected-while-a-peer-holds-it.md). These three were not marked as such reads.

**Fix.** They are. For `history` that is only its first read of the record, as the commits that it goes on to are never collected.

**Test.** `TestEveryReadOfRecordsAtACollectedRootEndsOnceAllHaveDeniedThem`.

**Cost.** `history` reads its record once more, from the cache.

## Attempts to break it
**Broken, and fixed.** Explained conflicts also read the parents of their values, to find the value before. If one of those was collected, the whole read was marked as a last chance.
The rest of the list, at a root that is retained, would then not have waited for a segment that was being made again, and would have failed with "collected", naming that parent.
The value before now has a mark of its own. Test: `TestACollectedParentOfAConflictIsNotTakenForTheRootThatIsRead` in `internal/atlas`, which shows the mark and not the failure.

`history` and `resolve` were only read. The read that `history` now makes first is one that it had to make anyway, and failed on before.
