# Formatted codes gained zeros

**Found by** the tests of [the three-way comparison](../sheets-three-ways.md).

**How it showed.** The untouched `7` was written as `7.00`, in a column that also had `010`.

**Cause.** That code counted as a number that no format had touched.

**Fix.** Only plainly spelt numbers are such evidence.

**Test.** `TestUpdateColumn/formatted_beside_a_code`, in `internal/front/dwc`.
