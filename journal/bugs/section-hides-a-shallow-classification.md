# A section still hid that a classification has no genera

**Found by** a test of [that fix](one-suborder-hides-a-shallow-classification.md).

**How it showed.** With `Eubrachyura,Section` among orders and families, `--taxon Gadidae` gave 1 of 3 records, and exited 0.

**Cause.** Any leaf whose rank was not understood passed for a genus.

**Fix.** Such a leaf is placed by its ancestors: if it states a rank and lies in no family, it is no genus. A longer list of ranks would not do, as a botanist's section is below the genus.

**Test.** `TestClassification_withoutGeneraMayEndInAnyRank`.
