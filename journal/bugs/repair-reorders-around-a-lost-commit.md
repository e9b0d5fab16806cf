# A repair lost the order of the commits on either side of a second lost one

**Found by** seed 172 of `test/oracle`, in about half of its runs.

**How it showed.** Two imports of one writer shared a damaged block. After `repair`, the copy of the commit that followed the second had not seen the copy of the one between them.

**Cause.** The intact commits were put in order by the commits that they name, and the link between those two was the lost one. If another writer sorted first and named the later, that was copied first.

**Fix.** The damaged runs are put in order with the intact ones, and then left out. A run that is no longer even listed still links nothing. That case was not tried.

**Test.** `TestSequences/repair_keeps_the_order_around_a_second_lost_commit`. Writers are drawn at random, so without the fix it fails in about half of its runs.
