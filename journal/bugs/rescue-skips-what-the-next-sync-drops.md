# A rescue skipped what the next sync dropped

**Found by** the tests of `d98252e2`, in the part named *edits*.

**How it showed.** A boat that had swapped with a revoked one committed its file. All was skipped, and the next sync dropped the originals. Both
exited 0.

**Cause.** Any original in the head counted as held, even one that no station would take.

**Fix.** A rescue first sets aside revoked members' commits, and so copies them. Its root builds on whatever it does skip, so that settles even if its
author is revoked later. See [the design](../revocation.md).

**Test.** `TestRescue_ByABoatThatHadSwapped`.
