# An upgrade emptied a record that another member's edit had kept alive

**Found by** the tests of the fixes, before they were released.

**Cause.** To [keep queries working at sea](upgrade-at-sea-ends-kept-queries.md), the upgrade committed the hiding of rows that folder version 8 had deleted.

**Fix.** That is taken out. The upgrade makes no such commit.

**Test.** `TestUpgradeAtSea_OneRootHasOneAnswer`
