# Rules on `measurement:TYPE` don't see the measurements of a flat table, which filters and sums do

**Found by** a reading of other projects' public reports.

**How it showed.** A range on `measurement:length` missed a flat table's values.

**Cause.** Rules had a reader of their own, which knew only the list.

**Fix.** They use that of filters.

**Test.** `TestMeasurementsAreReadAsFiltersReadThem`.
