# A patch of `measurement:length` wrote a stray field

**Found by** the testing of the manual's work.

**How it showed.** `patch a measurement:length=25` exited 0. Sums then said 25, and the measurement was still 20.

**Cause.** Only readers knew the prefix.

**Fix.** A patch, an update or a sheet that names such a field is refused, and the error says how measurements are
corrected. A record that has such a field of its own can still have it changed or removed.

**Test.** `TestAPatchOfAMeasurementByItsTypeIsRefused`.
