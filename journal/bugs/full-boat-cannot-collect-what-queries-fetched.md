# A full boat could not collect what its queries had fetched

**Found by** the recorded check.

**How it showed.** With a store of 6 MiB, `release` and `gc` exited 1. There was no ballast.

**Cause.** Only a sync of the store made the ballast, and a query has none.

**Fix.** Every store has a ballast. It is also brought up to size on closing, and every five seconds by a peer that serves. See [the rule for full disks](../no-free-byte.md).

**Test.** `TestBallast_growsWithoutASync`.
