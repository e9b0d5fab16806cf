# `--fields measurement:TYPE` gives an empty column

**Found by** the work on the manual.

**How it showed.** The column was blank in every row, with exit 0.

**Cause.** A query took each name for a plain field.

**Fix.** It reads them as conditions and sums do. A record with several such measurements gets a list.

**Test.** `TestFieldsMayBeMeasurements`.
