# In an atlas that was made from an export, rows doubled at sea with no warning

**Found by** the testing of the operator's tools.

**How it showed.** An export brought ids that folder version 10 had made. A boat imported the same table at sea, and
nothing said that its rows might be there twice.

**Cause.** An atlas that this build had created was taken to have no old ids.

**Fix.** Such rows are counted and named in every atlas. So a log with an accent or a unit in a heading gets that
warning at its first import at sea. The doubling itself is still a known issue.

**Test.** `TestImportAtSea_countsRowsThatMayBeUnderOldIDs`.
