# Frequent collections kept `all_copies` false in a large fleet

**Found by** the testing of the operator's tools.

**How it showed.** 33 idle stations with a retention of 19 s were "checking their shares" for over 100 s.

**Cause.** An inventory that is due waits for a gap after the last one. A collection's counted as that, though it ends nothing that is due.

**Fix.** One that is due waits only for the last one that was due.

**Test.** `TestInventory_ThatIsDueWaitsForNoCollection`. A test with 25 stations passed without the fix too, and was dropped.
