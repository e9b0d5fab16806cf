# A record that two members removed and brought back had only its id

**Found by** the testing of edits.

**How it showed.** One had deleted it, and the other had undone its put. Both reverted that, apart.

**Cause.** The redo wrote the mark and the values behind the other delete. A mark waits only while its rival stands, but values wait until that has an undone source, which a delete never has.

**Fix.** Only the mark waits. The values lie under the tombstone meanwhile, as those of any deleted record do. 150,000 random histories of puts, deletes and reverts then left no empty record without a conflict.

**Test.** `TestRedo_BringsTheValuesBack`.
