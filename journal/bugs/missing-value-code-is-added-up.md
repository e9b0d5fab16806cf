# A sum adds up a count of -9

**Found by** the reading of public reports.

**How it showed.** The counts 12, -9 and 4 came to 7, though `flaws` listed the -9.

**Cause.** Only `flaws` knew which numbers a field can hold.

**Fix.** Sums and `flaws` share one table, `index.Bounds`. A value outside it is left out, and counted in `_not_numbers`. A
negative `organismQuantity`, `sampleSizeValue` or uncertainty is now a flaw too.

**Cost, and what is left.** An `individualCount` with a fraction is a flaw, and so is left out. A measurement of -9 may be
right, and is added. So are the flaws that take two fields to show, such as a minimum depth over the maximum.

**Test.** `TestASumTakesEveryCaseOfATypeAndNoFlaw`.
