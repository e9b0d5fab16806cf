# GDAL's cut of an interval was written

**Found by** the tests of [the three-way comparison](../sheets-three-ways.md).

**How it showed.** An untouched interval came back as its start, respelt.

**Cause.** A lost end was known only if the start was the same letter for letter.

**Fix.** The start is compared by meaning, and such a cell is in doubt.

**Test.** `TestUpdateColumn/only_the_start_read`, in `internal/front/dwc`.
