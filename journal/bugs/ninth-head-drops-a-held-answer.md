# A ninth HEAD dropped a held answer

**Found by** clients.

**How it showed.** A program with a file for each of nine years could not read the first by ranges.

**Cause.** Eight answers were held, however small.

**Fix.** Up to 512 are, while those beyond the eight last used take 128 MiB at most.

**Test.** `TestRangesAfterAHeadAreOfOneAnswer`.
