# JSON from pandas still wrote some dates as milliseconds

**Found by** a test of [that fix](pandas-json-turns-dates-into-numbers.md).

**How it showed.** Untouched years and 1970-01-01 became numbers. So did a date that was filled in, and an edited time with a fraction.

**Cause.** A year was compared as a number before it was as a date. The refusal asked for an earlier date in the cell, and for whole seconds.

**Fix.** The instant is compared first. Any number of 9 to 13 digits is refused in a term for dates, or in a date's place. A year 1970 that becomes 0 is still taken for an edit, as it may be a count.

**Test.** `TestMillisecondsOfYearsAndEditedDates`.
