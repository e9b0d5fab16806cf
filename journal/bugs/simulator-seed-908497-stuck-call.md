# Seed 908497 failed by a fault of the simulator

Covers `simulator-seed-908497-stuck-call`.

**How it showed.** The seed ended in "stuck call". One boat waited, rightly, for commits that only another boat had.

**Cause.** At calm, `checkEnd` made a last call only for the boats that were idle. The other boat's call was still open, failed later, and was never made again.

**Fix.** Such a boat calls again. No limit and no check has changed, and nothing in the product.

**Test.** `TestABoatWhoseCallFailsAfterCalmCallsAgain` in `test/sim` sets that up directly, as a seed does something else after any change to the machines.

**Cost.** None.
