# A limited sync never gets past the log

**Found by** a test of boats and links.

**How it showed.** After 600 members had written, every sync of 20 kB got the same start of the log.

**Cause.** The station sent a patch from the boat's base with each call, and one that was cut was dropped.

**Fix.** A patch may take a third of the limit. In place of a larger one the boat fetches nodes, which stay: see [what a
cut sync keeps](../what-a-cut-sync-keeps.md).

**Test.** `TestLimitedSyncsGetPastTheLogOfManyWriters`.
