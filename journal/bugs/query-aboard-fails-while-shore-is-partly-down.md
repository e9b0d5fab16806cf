# A synced search by a classified taxon exits 3 while the custodians of other records are down

**Found by** the tests of the fixes.

**How it showed.** With four of six stations down it waited out its timeout, though all its matches were aboard. With all six down it answered at once.

**Cause.** The new [check for genera that a classification lacks](classification-with-some-genera.md) reads other records, and did without them only at sea. The like check of events had the same fault and three more, and [was undone](event-misses-older-imports.md).

**Fix.** On a boat that check gets two seconds without progress, and the search then goes on without it. It can still refuse in vain: `Juvenile gadoid` beside `Juvenile crab` looks like a genus.

**Test.** `TestClassifiedTaxon_aboardNeedsNoOtherRecords`
