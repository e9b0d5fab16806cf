# A job's missing segments shared the first one's search

**Found by** the review of the design.

**How it showed.** By reading only.

**Cause.** A search for a job's old segments was listed under the first. While that ran, another job with the same first segment began none for its
others. And a failure counted against the first, even if that had come.

**Fix.** Each segment that is still lacking has its own entry (`missingSegments`).

**Test.** `TestEachSegmentHasItsOwnSearch`.
