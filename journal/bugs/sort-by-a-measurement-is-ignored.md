# `sort=-measurement:TYPE` answers in the order of ids

**Found by** the work on the manual.

**How it showed.** The three most abundant records had 20, 109.6 and 20, where the greatest was 2,138.

**Cause.** The order looked only for a plain field.

**Fix.** It reads the measurements, and places a record by the one that comes first. Values in different units are refused.

**Test.** `TestSortByAMeasurement`.
