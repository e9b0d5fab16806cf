# R made numbers of codes

**Found by** the tests of [the three-way comparison](../sheets-three-ways.md).

**How it showed.** The untouched station `12E` became `12`.

**Cause.** R's empty exponents, hexadecimal and complex numbers were not known.

**Fix.** They are in doubt, unless other such codes in the column are whole.

**Test.** `TestUpdateColumn/codes_in_R`, in `internal/front/dwc`.
