# A sort put 300 g above 5 kg

**Found by** the test of the clients.

**Cause.** Only a sort by a measurement checked its units, and not one by `organismQuantity` or the like.

**Fix.** It asks `UnitOf`, as conditions and sums do.

**Cost.** Such a sort is refused until a condition chooses one unit.

**Test.** `TestSortRefusesAQuantityInSeveralUnits`.
