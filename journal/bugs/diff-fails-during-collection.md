# A read failed if the cache was trimmed during its fetch

**Reproduction:** `diff-fails-during-collection`.

**How it showed.** `diff` exited 1 with "chunk is missing" on a boat with a full cache.

**Cause.** `source.Get` fetched what was missing of a batch only once, and a collection could meanwhile drop the rest.

**Fix.** It fetches again, up to eight times.

**Tests.** `TestBugADiffFailsIfTheCacheIsTrimmedMeanwhile` in `internal/atlas`.

**Cost.** None.
