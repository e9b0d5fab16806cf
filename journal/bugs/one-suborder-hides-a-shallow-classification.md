# One infraorder made a classification without genera give a part again

**Found by** a test of the clients.

**How it showed.** With a table of orders and families that also had `Astacidea,infraorder`, `--taxon Gadidae` found only the records that state their family, and exited 0. Without that row it was refused.

**Cause.** A row kept its rank only if records have a field of that name. Any other leaf might then be a genus, which turned the check off for the whole table.

**Fix.** A row keeps whatever rank it states. Only the six that have a field are stored, for homonyms, as before.

**Test.** `TestClassification_withoutGeneraMayEndInAnyRank`.
