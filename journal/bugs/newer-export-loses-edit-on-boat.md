# A boat that was behind its export lost an edit

**Found by** the tests of [the three-way comparison](../sheets-three-ways.md).

**How it showed.** A count was exported as 40 and typed back to 4, which the boat's older head still had. It counted as unchanged.

**Cause.** Every difference between the export and the head was taken for a later edit.

**Fix.** A record whose exported values the head lacks has the file refused, until a sync, or `--root` with the export's root. To commit there unasked could bring back what a repair has given up.

**Test.** `TestSheet/of_a_root_ahead_of_the_head`, in `test/e2e/undo`.
